# A plain put needs its body's read

This holds.

## The problem

In an editing session, `put(ref, value)` does not say what its value was made from. The library guessed: the first version that the session had shown. A value from `db.read`, or a put in `save(body)`, had no display to go by, and [silently replaced a colleague's change](../bugs/a-plain-put-replaced-what-it-had-not-read.md).

## The rule

In an edit and in the body of a save, a plain put is refused unless that body has read or created the object. The error names `put(ref, from, to)` and `modify`.
A nested `db.read` counts only if the session has not written the object, since it shows no unsaved edit. `forcePut` and the typed `overwrite` say that they replace whatever is there, and are as before.

## Options

| Option | Why not |
|---|---|
| Count each `db.read` as a display | It costs every read of every program, and misses values from another connection, a snapshot or a file. It does nothing for one's own later edit |
| Refuse only if the object has had several values | A tool would pass its tests, and fail at its user's second edit. Offline the library cannot tell |
| Refuse every plain put in an edit | It also breaks `put(ref, get(ref).with...)`, which is right, and gains nothing: `modify(ref, _ -> old)` makes the same claim |

## Cost

A program of 0.7.0 that puts an unread object in an edit must change. Our own tests had 106 such calls, and the manual and the examples had none. Most tests now call `overwrite`, which does in an edit just what they did.

## What the library cannot know

A body may read an object, ignore that, and put an old value. Its calls are those of a body that computed that value from its read. An edit still clashes then if the object has changed since the session first showed it.
