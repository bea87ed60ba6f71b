# A second independent test of editing

A model tester that wrote none of the code read the editing sessions at `5d8a08e2`. It tried to break the fixes that followed [the first test](independent-test-of-editing.md), and tried what that test left out.
Its programs used the public API, with nodes in processes of their own. They are not in the repository.

It found further ways to replace a colleague's change with no clash. All came from reading the code. See [the fixes](../bugs/more-ways-past-a-display.md).
