# 0601. N601: a lost record ended an attachment that was made after the loss

**How it showed.** In tests of the manager. Only a liar has had a volume's last record when the manager is lost. The next manager attaches a reader or a sharer, and the liar then shows the record.

- If the record has a higher fence, the manager dropped the attachment, and the guest lost its disk (P55).
- If it is a deletion, which had never been confirmed, the manager obeyed it. The servers discarded the volume with all that the sharer had written.

**Cause.** Such an attachment signed no record, so the lost one still counted as the volume's newest.

**Fix.** An attachment signs the volume's record anew if that is from an earlier term. A lost record is then [merged](0113-every-start-is-a-term.md), which ends no attachment and deletes nothing.

**Tests.** `a_lost_record_that_turns_up_late_ends_no_attachment_that_was_made_since` and `a_lost_deletion_that_turns_up_late_destroys_nothing_that_a_new_sharer_has_written` fail without the fix and pass with it.

**Cost.** At most one more record for each volume in each term.

A lost deletion could still destroy a volume that nobody attached anew. That is [N700](0700-a-lost-deletion-destroyed-later-writes.md).
