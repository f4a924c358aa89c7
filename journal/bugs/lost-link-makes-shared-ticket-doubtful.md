# A lost link made a ticket doubtful at a gate with the same records

**Found by** the tester of the gate's redesign (a model).

**How it showed.** North lost its link in its receipt's round, and the holder walked to south. South called the ticket doubtful, and no scan ever admitted it. Nothing had crashed. Both SDKs; the last release admitted it.

**Cause.** [The redesign](../gate-receipts.md) took a scan that had not ended in 5 s for dead, but a live one waits 15 s or more.

**Fix.** A scan that waits for its receipt adds a numbered record every 2 s. Another doubts it only after 5 s with no new one. A dead scan or a restored copy has only so many, so those are doubted as before.

**What lost.** Letting a later give-up cancel the doubt is simpler, but the attendant may have let the holder in by then, and a copy would be [admitted too](doubtful-ticket-is-admitted-later.md). A longer fixed wait has no right length, as the caller chooses the timeout.

**Test.** `lostLinks`, and "a scan that waits long for its receipt is not doubted".

**Cost.** South waits until north gives up, or is undecided. A slow scan writes more empty files. A gate that is frozen or cannot write for 5 s is still doubted, and that is final.
