# The object page disagreed with `get` and `query`

An independent model tester found four ways in which a node's object page answered otherwise than the commands.

| what showed | cause | fix |
|---|---|---|
| A root named `1042` "does not exist" | The page tried the text as an id first | A root's name comes first, as in `ObjectNames`. The page's own links say `byId`, or such a root would have hidden object 1042 |
| `spare ` opened the root `spare` | The name was trimmed | Only a number is |
| A search of a field with a `float` and a `double` index used the first | The page kept one index for each field | It refuses, as `query` does |
| The link to the oldest kept version said that the history no longer reaches there | It named the version's commit, which may lie before the history | It names the last commit at which that version was current. A first fix named the history's first commit, which moved on before the link was followed |

The page still has its own copy of these rules, in JavaScript, since a node knows no types. It does not compare two indexes' defaults, as `query` does.

**Cost.** A typed id now fetches the roots first.

**Tests.** `ObjectPagesTest`, in a browser and beside the commands: `aNameOpensTheObjectThatGetPrints`, `aSearchThatQueryFindsAmbiguousIsRefused` and `beforeTheHistoryBeginsOnlyBaselinesAreShown`.
