//! The state of the restart model.

pub const MAX_NODES: usize = 5;
pub const MAX_ENTRIES: usize = 4;

/// One bit for each node.
pub type NodeSet = u8;
/// The term and the index of a log's last entry.
pub type LogPosition = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub term: u8,
    pub voters: NodeSet,
}

/// Entry 0 is the initial membership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    pub entries: [Entry; MAX_ENTRIES + 1],
    pub last_index: u8,
}

impl Log {
    pub fn get_position(&self) -> LogPosition {
        (self.entries[usize::from(self.last_index)].term, self.last_index)
    }

    pub fn push_entry(&mut self, entry: Entry) {
        self.last_index += 1;
        self.entries[usize::from(self.last_index)] = entry;
    }

    pub fn get_prefix(&self, last_index: u8) -> &[Entry] {
        &self.entries[..=last_index.into()]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    pub term: u8,
    pub has_voted: bool,
    pub log: Log,
    pub commit_index: u8,
    pub generation: u8,
    pub peer_generations: [u8; MAX_NODES],
    pub is_comparing: bool,
}

impl Disk {
    pub fn get_voters(&self) -> NodeSet {
        self.log.entries[usize::from(self.commit_index)].voters
    }

    /// Omits uncommitted entries if no commit can have counted on node `index` as a voter.
    pub fn summarize_position(&self, index: usize) -> LogPosition {
        let Self { log, commit_index, .. } = *self;
        let entries =
            &log.entries[commit_index.into()..log.last_index.max(commit_index + 1).into()];
        let may_have_counted = entries.iter().any(|entry| entry.voters & 1 << index != 0);
        if may_have_counted { log.get_position() } else { (entries[0].term, commit_index) }
    }

    /// Returns the index of the applied membership, and the voters of it and of all later ones.
    pub fn summarize_membership(&self) -> (u8, NodeSet) {
        let entries = self.log.get_prefix(self.log.last_index);
        let is_change = |index: &u8| {
            entries[usize::from(*index)].voters != entries[usize::from(*index) - 1].voters
        };
        let version = (1..=self.commit_index).rfind(is_change).unwrap_or(0);
        (version, entries[version.into()..].iter().fold(0, |voters, entry| voters | entry.voters))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Mark {
    pub generation: u8,
    pub is_ahead_of_disk: bool,
    pub is_ahead_of_image: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Comparison {
    pub generation: u8,
    pub version: u8,
    pub required: NodeSet,
    pub replied: NodeSet,
    pub highest_term: u8,
    pub floor: LogPosition,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    Comparing(Comparison),
    CatchingUp {
        floor: LogPosition,
    },
    #[default]
    Follower,
    Candidate {
        votes: NodeSet,
    },
    Leader {
        matched_indexes: [u8; MAX_NODES],
    },
    DiskLost,
}

impl Role {
    /// Returns what this role has recorded about `peer`.
    pub fn get_peer_state(&self, peer: usize) -> u8 {
        match self {
            Self::Comparing(Comparison { replied: set, .. }) | Self::Candidate { votes: set } => {
                set >> peer & 1
            }
            Self::Leader { matched_indexes } => 2 * matched_indexes[peer],
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub disk: Disk,
    pub role: Role,
    pub image: Disk,
    /// The current host's mark, then the other host's.
    pub marks: [Option<Mark>; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Node; MAX_NODES],
    pub restart_count: u8,
    pub membership_change_count: u8,
    /// One bit for each term that had a leader.
    pub elected_terms: u8,
    pub committed: Log,
    pub commit_term: u8,
    pub has_two_leaders_in_term: bool,
    pub has_lost_committed_entry: bool,
}
