# The manual's folders, and its packages

**Decision.** docs/ has a folder for each kind of reader. The packages ship it in the source's layout, with every file that it links to. A link that would be dead there becomes the target's path in the source.

## The problem

docs/ was flat, and only its index had an order. To get under 30,000 words, the rare cases had moved to READMEs beside the source, and the packages had only one of those.
They also put the README among the pages of docs/, so its links were dead too. A user without the source could not read the rules for workers, or the changelog from the guide that links to it.

## The options

| option | why, or why not |
| --- | --- |
| Move the rare cases back | The manual would pass its limit, and a first reading would meet them again. |
| Link to a web address | There is none, and a signaling network often has no way out. |
| A package `hitless-doc` | `apt-get install ./hitless_*.deb` would not bring it, yet the gateway's messages name its pages. |
| Ship all that can be reached by links | That is the whole journal, 3 MB, and much of the source. |
| **Ship the manual and what it links to directly** | 78 files and 1.1 MB, in each of the four packages that may be alone on a machine. No page of the manual is changed on the way, which a test checks. |

Only the last was built. `known-issues.md`, `performance.md`, `exec.md` and `architecture.md` stay at the top of docs/, because documents outside the project name them.

The list of promises named, for each, the heading that makes it, and most of those headings had gone. They are links now, so the test of links keeps them up.
