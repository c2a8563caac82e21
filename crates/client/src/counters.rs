//! Totals over several holders.

use stonework_volume::Counters;

/// The sum of two holders' or threads' counters.
pub fn add_counters(mut sum: Counters, more: Counters) -> Counters {
    macro_rules! add {
        ($($field:ident)*) => {
            let Counters { $($field,)* .. } = more;
            $(sum.$field += $field;)*
        };
    }
    add!(openings closes lost_entries skipped_entries entries logged_blocks direct_blocks);
    add!(merged_blocks repeated_blocks packs packed_blocks commits cleanings new_logs);
    add!(commit_parts read_retries log_waits memory_waits space_waits full_writes);
    add!(pace_waits log_wait_us memory_wait_us space_wait_us pace_wait_us copied_blocks);
    add!(reads read_rounds writes trims messages batches merged_writes merge_reads);
    add!(shared_logs shared_entries repeated_entries cached_partial_writes changing_logs);
    add!(seat_changes);
    sum
}
