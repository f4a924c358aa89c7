# The manual in four parts

**The problem.** A review (by a model) counted 68,000 words in the manual and the changelog, and found them short but hard to read. Each fix had added a sentence to the nearest paragraph, so procedures, rules and exceptions shared paragraphs. To stay short, the pages had coined words: *the word* for an override, *honour*, *look*, *unsure*, and a *cut* that was both a log position and a partition. Known issues were two thirds of the README.

**What was chosen.** A tutorial, one page for each task, a reference and a design guide. A design page gives the problem before the rule, and the rule before its exceptions. That made the design guide longer, which was accepted: the measure is whether a stranger understands it at the first reading.

| Question | Chosen | Not chosen |
|---|---|---|
| Private words | Replace them in the manual, and translate them in the glossary. Those in flags and metrics, such as *seat* and *mark*, stay and are defined | Renaming them in the code too. It would touch most files and break metrics, for no change in behaviour |
| Why a wiped certifier is safe | Show the fork first, with seven named certifiers, and then the proof | The proof alone, as before. It was correct, but a reader could not see what it prevented |
| Known issues | The README groups them by symptom. `list.csv` describes each, with its tests in the rows below. The parser refuses a test with no bug, and a bug that has no test and does not say so | A count for each group in the README, which every fix would have to edit. Nine words for each bug, which would have made riddles again |
| Links from a release's pages to the source and the journal | The release turns each into a path in plain text | Shipping the journal and the source with every binary. There is no public address to link to |
| Checking links | Every page of the manual, and each page that code or an alert names | The journal's entries too. They describe the code of their day, so a moved file should not fail a build |
| Checking commands | Parse each one against the real command tree: subcommands, flags and required flags | Running them. Most need a network in a particular state, and the end-to-end tests do that for the main ones |

**What the tests cannot see.** They find a flag that does not exist, and not a sentence that is no longer true. A known issue can also be filed under a README item that does not mention it.
