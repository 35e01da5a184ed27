//! Member ids. A static member's id starts with its `group.instance.id`, so a stored generation
//! preserves the instance too.

const RANDOM_LENGTH: usize = 32;

pub(super) fn create_member_id(instance_id: Option<&str>, random: u128) -> String {
    let prefix = instance_id.map(|id| format!("{id}-")).unwrap_or_default();
    format!("{prefix}{random:0RANDOM_LENGTH$x}")
}

/// Returns `None` for a dynamic member.
pub(super) fn parse_instance_id(member_id: &str) -> Option<&str> {
    member_id.get(..member_id.len().checked_sub(RANDOM_LENGTH)?)?.strip_suffix('-')
}
