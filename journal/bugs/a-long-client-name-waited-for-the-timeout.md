# A long client name waited for the timeout

An independent model tester connected without TLS under a name of 257 characters. The call retried until its timeout, and said that the node had closed the connection.

**Cause.** A node takes such a greeting for malformed, so its clear refusal was never reached, and the client did not check.

**Fix.** `ClientOptions` refuses the name, and the limits list it. That also refuses a long name beside credentials, whose own name overrides it.

**Test.** `ClientOptionsTest`.
