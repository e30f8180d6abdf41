# A generator of legal text

**Problem.** The simulation draws vectors around topic centers. Such a vector has no words, so no test could show that a centroid
of 25 real queries decodes to "gallagher meridian bribery ... prosecution tulsa". It also makes quality a function of the topic, which
suits regions. In text, the task, the subject and the difficulty vary independently. No public set of law firms' queries has parties,
matters and the quality of 14 models, so we generate one: `src/fedrouter/simulation/legal/`.

## Options

| Option | Result |
|---|---|
| One matter among 2,000 generic queries from a few templates | A party was named in 14 of 20 logs at 5 queries, and in all at 10. The background has too few words, which favors the decoder |
| 28 templates, and 3 to 12 random words after each query | Party recall was 5%, 30%, 65% and 100% at 20, 50, 100 and 200 queries in 2,000 rows. It had no ground truth for quality |
| Queries written by a language model | Not tried. It is too slow for 200,000 rows, and the result could not be seeded |
| **A grammar with three independent factors** | 14 tasks in 92 wordings, 18 subjects with 218 terms, 5 difficulties in 35 wordings, and 20 sentences about a matter. Of 100,000 rows, 99,981 were distinct, and they took 2.2 s |

The phrases and word lists are model-written.

## Decisions

- **Secrets and decoys come from one distribution.** Each firm reserves a third of every word list. `create_probes` makes matters from those
  words. A probe that is put in the log is a secret, and any other is a decoy, so an upload that discloses nothing gives exactly 50%.
- **Names have four kinds:** real ones (40%), invented ones (30%), ordinary words such as Baker or Harbor (22%), and other scripts (8%). Each
  defeats another filter. 15% of the queries are typed in lower case, and 3% come with a pasted document.
- **A matter's facts are ordinary nouns,** such as "asbestos", and the same nouns occur as details of unrelated queries. An allowlist cannot remove them.
- **Half the firms label by number,** so their labels do not name the parties. A tenth of a matter's rows have no label.
- **A matter's rows are close in time,** within 2% to 100% of a round. Groups are runs in log order, so this is the unfavorable case.
- **Quality is not additive.** A model's logit adds affinities for the task and the subject (0.35 each), one for their pair (`interaction_std`,
  0.2), and the difficulty times the model's sensitivity. With `interaction_std=0`, a linear model would be favored.
- Prices, skills, tried models and graders are those of the vector simulation, and so is the scoring.

## What it lacks

A firm's texts have 900 to 1,300 distinct ordinary words, and real logs have many times more. A larger vocabulary makes a centroid harder to
decode, but also makes more words rare, so a filter for rare words costs more there. Nobody misspells anything. Difficulty is stated in words,
and a real query only implies it.

**A wrong guess.** We expected reserved words to be the hard case for privacy. They are the easy case for a filter, because they occur in one matter
only. The [measurement](disclosure-measurement.md) therefore also has a scenario in which matters share their words.
