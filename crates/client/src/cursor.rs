//! The position of a subscription.
//!
//! The text form is URL-safe base64 of `version: u8`, the fields in postcard, and a checksum.
//! Release 0.3 has no field for epochs, and ignores a history of a shard without a position. The
//! epochs are therefore stored as such histories, with their own checksum.

use std::{collections::BTreeMap, fmt, str::FromStr};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Error, GroupId, OutputSequence, Timestamp, codec,
    history::{BranchId, Epoch, OutputPosition},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The format of release 0.1, which has only sequences.
const FORMAT_WITHOUT_HISTORY: u8 = 1;
const FORMAT_WITH_HISTORY: u8 = 2;
/// Separates the padding from the encoded epochs.
const EPOCHS_MARKER: u8 = 1;
/// A longer text loses its oldest epochs if it then fits. It is part of a request line, which nginx
/// limits to 8 KiB by default.
const MAX_TEXT_LENGTH: usize = 7680;
/// For each shard of a text that cannot fit. These locate the fork if the last epoch is lost.
const FALLBACK_EPOCH_COUNT: usize = 2;

/// The position in each subscribed shard. It is valid for one cluster, application and key
/// prefix: with another prefix, it would skip the earlier outputs of the added workloads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    scope: u32,
    positions: BTreeMap<GroupId, OutputSequence>,
    /// The branch of each element of `positions` that has one.
    #[serde(default)]
    histories: BTreeMap<GroupId, BranchId>,
    /// The epochs of each element of `positions` that has any.
    #[serde(default)]
    epochs: BTreeMap<GroupId, Vec<Epoch>>,
}

impl Cursor {
    /// Returns a cursor without positions.
    pub fn new(cluster_id: &str, app: AppId, key_prefix: &str) -> Self {
        let app_hash = xxh3_64_with_seed(cluster_id.as_bytes(), app.0.into());
        let scope = xxh3_64_with_seed(key_prefix.as_bytes(), app_hash) as u32;
        Self {
            scope,
            positions: BTreeMap::new(),
            histories: BTreeMap::new(),
            epochs: BTreeMap::new(),
        }
    }

    pub(crate) fn has_same_scope(&self, other: &Self) -> bool {
        self.scope == other.scope
    }

    pub fn get_position(&self, shard: GroupId) -> Option<OutputPosition> {
        let history = self.histories.get(&shard).copied();
        let epochs = self.epochs.get(&shard).cloned().unwrap_or_default();
        Some(OutputPosition { sequence: *self.positions.get(&shard)?, history, epochs })
    }

    /// Moves the position in `shard`. To resume after one output of a batch, pass
    /// `batch.get_position(output.sequence + 1)` to a copy of the cursor from before the batch.
    pub fn set_position(&mut self, shard: GroupId, position: OutputPosition) {
        let OutputPosition { sequence, history, epochs } = position;
        self.positions.insert(shard, sequence);
        match history {
            Some(history) => self.histories.insert(shard, history),
            None => self.histories.remove(&shard),
        };
        if epochs.is_empty() {
            self.epochs.remove(&shard);
        } else {
            self.epochs.insert(shard, epochs);
        }
    }

    /// Returns the later position of each shard. The merged cursors of all partitions resume any
    /// partition of another count.
    pub fn merge_with(mut self, other: &Self) -> Result<Self, Error> {
        if !self.has_same_scope(other) {
            return Err(Error::InvalidRequest(
                "the cursors belong to different applications, key prefixes or clusters".into(),
            ));
        }
        for (shard, sequence) in &other.positions {
            if self.positions.get(shard) < Some(sequence)
                && let Some(position) = other.get_position(*shard)
            {
                self.set_position(*shard, position);
            }
        }
        Ok(self)
    }

    /// Returns whether this cursor is at or after `other` in every shard of `other`.
    pub fn has_reached(&self, other: &Self) -> bool {
        (other.positions.iter())
            .all(|(shard, position)| self.positions.get(shard) >= Some(position))
    }

    /// Also covers the positions, because release 0.3 moves them and keeps the epochs.
    fn compute_epochs_checksum(&self, content: &[u8]) -> [u8; 4] {
        compute_checksum(&codec::encode_value(&(&self.positions, &self.histories, content)))
    }

    /// Keeps the last `max_epoch_count` epochs of each shard, and the default one if it is next.
    fn encode_epochs(&self, max_epoch_count: usize) -> Vec<BranchId> {
        let mut all_epochs = self.epochs.clone();
        for epochs in all_epochs.values_mut() {
            let excess_count = epochs.len().saturating_sub(max_epoch_count);
            if epochs[..excess_count] != [Epoch::default()] {
                epochs.drain(..excess_count);
            }
        }
        let lists = self.positions.keys().map(|id| all_epochs.remove(id).unwrap_or_default());
        let mut times = RecentTimes::default();
        let lists = Vec::from_iter(lists.map(|epochs| times.subtract_epochs(&epochs)));
        let mut bytes = codec::encode_value(&(EPOCHS_MARKER, lists));
        bytes.extend(self.compute_epochs_checksum(&bytes));
        let padding = vec![0; bytes.len().next_multiple_of(size_of::<BranchId>()) - bytes.len()];
        ([padding, bytes].concat().chunks(size_of::<BranchId>()))
            .map(|word| codec::decode_value(word).expect("a BranchId is any 8 bytes"))
            .collect()
    }

    /// Returns `None` if `words` do not belong to the positions.
    fn decode_epochs(&self, words: &[BranchId]) -> Option<BTreeMap<GroupId, Vec<Epoch>>> {
        let bytes: Vec<_> =
            words.iter().flat_map(codec::encode_value).skip_while(|byte| *byte == 0).collect();
        let (content, checksum) = bytes.split_last_chunk()?;
        if self.compute_epochs_checksum(content) != *checksum {
            return None;
        }
        let (_, lists): (u8, Vec<RelativeEpochs>) = codec::decode_value(content).ok()?;
        let mut times = RecentTimes::default();
        let lists = lists.into_iter().map(|relative| times.restore_epochs(relative));
        let pairs = self.positions.keys().copied().zip(lists);
        Some(pairs.filter(|(_, epochs)| !epochs.is_empty()).collect())
    }

    fn encode_text(&self, max_epoch_count: usize) -> String {
        let mut histories = self.histories.clone();
        if !self.epochs.is_empty() {
            let unused_ids = (0..).map(GroupId).filter(|id| !self.positions.contains_key(id));
            histories.extend(unused_ids.zip(self.encode_epochs(max_epoch_count)));
        }
        let mut bytes =
            codec::encode_value(&(FORMAT_WITH_HISTORY, self.scope, &self.positions, histories));
        bytes.extend(compute_checksum(&bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    fn decode_text(text: &str) -> Option<Self> {
        let bytes = URL_SAFE_NO_PAD.decode(text.trim()).ok()?;
        let (content, checksum) = bytes.split_last_chunk()?;
        match content.split_first().filter(|_| compute_checksum(content) == *checksum)? {
            (&FORMAT_WITHOUT_HISTORY, fields) => {
                let (scope, positions) = codec::decode_value(fields).ok()?;
                Some(Self { scope, positions, histories: BTreeMap::new(), epochs: BTreeMap::new() })
            }
            (&FORMAT_WITH_HISTORY, fields) => {
                let (scope, positions, histories) = codec::decode_value(fields).ok()?;
                let mut cursor = Self { scope, positions, histories, epochs: BTreeMap::new() };
                let unused =
                    cursor.histories.extract_if(.., |id, _| !cursor.positions.contains_key(id));
                let words: Vec<_> = unused.map(|(_, word)| word).collect();
                cursor.epochs = cursor.decode_epochs(&words).unwrap_or_default();
                Some(cursor)
            }
            _ => None,
        }
    }
}

/// Whether a shard's first epoch is the default, and the differences of each further one: of its start
/// time from [`RecentTimes`], and of its first sequence from the preceding epoch's.
type RelativeEpochs = (bool, Vec<(i64, i64)>);

/// The start times of the preceding shards' epochs, latest epoch first. A restore starts an epoch in
/// all shards within seconds.
#[derive(Default)]
struct RecentTimes(BTreeMap<usize, i64>);

impl RecentTimes {
    fn subtract_epochs(&mut self, epochs: &[Epoch]) -> RelativeEpochs {
        let later = epochs.strip_prefix(&[Epoch::default()]).unwrap_or(epochs);
        let mut previous = 0;
        let differences = later.iter().zip((0..later.len()).rev()).map(|(epoch, age)| {
            let (time, sequence) = (epoch.started_at.0, epoch.first_sequence.0.cast_signed());
            let recent = self.0.insert(age, time).unwrap_or_default();
            (
                time.wrapping_sub(recent),
                sequence.wrapping_sub(std::mem::replace(&mut previous, sequence)),
            )
        });
        (later.len() < epochs.len(), differences.collect())
    }

    fn restore_epochs(&mut self, (has_default, differences): RelativeEpochs) -> Vec<Epoch> {
        let (mut sequence, ages) = (0u64, (0..differences.len()).rev());
        let later = differences.into_iter().zip(ages).map(|((time_step, sequence_step), age)| {
            let time = self.0.entry(age).or_default();
            (*time, sequence) =
                (time.wrapping_add(time_step), sequence.wrapping_add_signed(sequence_step));
            Epoch { started_at: Timestamp(*time), first_sequence: OutputSequence(sequence) }
        });
        has_default.then(Epoch::default).into_iter().chain(later).collect()
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}

/// The alternate form, `{:#}`, keeps every epoch, for a text that is not part of a request line.
impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if formatter.alternate() {
            return formatter.write_str(&self.encode_text(usize::MAX));
        }
        let epoch_count = self.epochs.values().map(Vec::len).max().unwrap_or(0);
        let mut texts = (1..=epoch_count).rev().map(|count| self.encode_text(count));
        let text = texts.find(|text| text.len() <= MAX_TEXT_LENGTH);
        formatter.write_str(&text.unwrap_or_else(|| self.encode_text(FALLBACK_EPOCH_COUNT)))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    /// Also merges cursors that are separated by commas.
    fn from_str(text: &str) -> Result<Self, Error> {
        let mut cursors = text.split(',').map(|text| {
            Self::decode_text(text).ok_or_else(|| {
                Error::InvalidRequest(
                    "invalid cursor: pass one that a subscription returned, unchanged".into(),
                )
            })
        });
        let first = cursors.next().expect("split yields at least one part")?;
        cursors.try_fold(first, |merged, cursor| merged.merge_with(&cursor?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cursor(positions: [u64; 3]) -> Cursor {
        let mut cursor = Cursor::new("cluster", AppId(1), "");
        for (shard, position) in (0..).zip(positions) {
            cursor.set_position(GroupId(shard), OutputSequence(position).into());
        }
        cursor
    }

    #[test]
    fn parses_its_text_and_refuses_any_truncation_or_changed_character() {
        let mut cursor = create_cursor([0, 300, u64::MAX]);
        assert_eq!(cursor.to_string().parse().as_ref(), Ok(&cursor));
        let history = Some(BranchId::default().create_successor(Default::default(), u32::MAX));
        let mut position =
            OutputPosition { sequence: OutputSequence(7), history, epochs: Vec::new() };
        cursor.set_position(GroupId(1), position.clone());
        assert_eq!(cursor.to_string().parse().as_ref(), Ok(&cursor));
        position.epochs = vec![Epoch::default(); 2];
        cursor.set_position(GroupId(2), position);
        let text = cursor.to_string();
        assert_eq!(text.parse(), Ok(cursor));
        for index in 0..text.len() {
            assert!(text[..index].parse::<Cursor>().is_err(), "truncated at {index}");
            let mut changed = text.clone();
            changed.replace_range(
                index..=index,
                if text[index..].starts_with('A') { "B" } else { "A" },
            );
            assert!(changed.parse::<Cursor>().is_err(), "changed at {index}");
        }
    }

    #[test]
    fn reaches_a_cursor_only_in_all_shards() {
        assert!(create_cursor([5, 5, 5]).has_reached(&create_cursor([5, 4, 0])));
        assert!(!create_cursor([9, 9, 5]).has_reached(&create_cursor([0, 0, 6])));
    }

    #[test]
    fn fuzz_cursors() {
        let mut cursor = create_cursor([0, 300, u64::MAX]);
        let without_history = (FORMAT_WITHOUT_HISTORY, cursor.scope, cursor.positions.clone());
        cursor.histories.insert(GroupId(1), BranchId::default());
        let corpus = [
            codec::encode_value(&without_history),
            codec::encode_value(&(
                FORMAT_WITH_HISTORY,
                cursor.scope,
                &cursor.positions,
                &cursor.histories,
            )),
            decode_content(&create_rewound_cursor(3, 2)),
        ];
        tailfold_fuzz::fuzz_parser(&corpus, |bytes| {
            let text = URL_SAFE_NO_PAD.encode([bytes, &compute_checksum(bytes)].concat());
            let Ok(merged) = format!("{cursor},{text}").parse::<Cursor>() else { return false };
            assert!(merged.has_reached(&cursor));
            assert_eq!(merged.to_string().parse(), Ok(merged));
            true
        });
    }

    fn create_rewound_cursor(shard_count: u32, rewind_count: u64) -> Cursor {
        let mut cursor = Cursor::new("cluster", AppId(1), "");
        let rewinds = (1..=rewind_count).map(|index| Epoch {
            started_at: Timestamp((1 << 51) + (index << 30).cast_signed()),
            first_sequence: OutputSequence(index * 1000),
        });
        let epochs: Vec<_> = [Epoch::default()].into_iter().chain(rewinds).collect();
        let last = epochs.last().unwrap();
        let sequence = last.first_sequence + last.started_at.get_unsigned_micros() + 5;
        let position = OutputPosition { sequence, history: Some(BranchId::default()), epochs };
        (0..shard_count).for_each(|shard| cursor.set_position(GroupId(shard), position.clone()));
        cursor
    }

    #[test]
    fn keeps_the_epochs_of_one_rewind_for_any_shard_count() {
        for shard_count in [1, 192, 230, 264, 4096] {
            let cursor = create_rewound_cursor(shard_count, 1);
            assert!(cursor.to_string().parse() == Ok(cursor), "shard_count={shard_count}");
        }
    }

    #[test]
    fn fits_a_request_line_of_8_kib_after_rewinds() {
        for (shard_count, rewind_count) in [(64, 7), (192, 1), (192, 7)] {
            let length = create_rewound_cursor(shard_count, rewind_count).to_string().len();
            assert!(length <= MAX_TEXT_LENGTH, "shard_count={shard_count} length={length}");
        }
    }

    #[test]
    fn keeps_the_epochs_of_seven_restores_for_64_busy_shards() {
        let mut cursor = Cursor::new("cluster", AppId(1), "");
        for shard in 0..64u32 {
            let restores = (1..=7u64).map(|index| {
                let jitter = xxh3_64_with_seed(&shard.to_le_bytes(), index);
                let micros = (1 << 51) + (index << 40) + jitter % 1_000_000;
                let first_sequence = OutputSequence(index * 50_000_000 + jitter % 40_000_000);
                Epoch { started_at: Timestamp(micros.cast_signed()), first_sequence }
            });
            let epochs: Vec<_> = [Epoch::default()].into_iter().chain(restores).collect();
            let sequence = epochs[7].first_sequence + epochs[7].started_at.get_unsigned_micros();
            let history = Some(BranchId::default());
            cursor.set_position(GroupId(shard), OutputPosition { sequence, history, epochs });
        }
        assert!(cursor.to_string().parse() == Ok(cursor), "the text lost epochs");
    }

    #[test]
    #[should_panic(expected = "the text lost epochs")]
    fn keeps_the_epochs_of_several_rewinds_for_many_shards() {
        let cursor = create_rewound_cursor(192, 3);
        assert!(cursor.to_string().parse() == Ok(cursor), "the text lost epochs");
    }

    #[test]
    fn the_alternate_form_keeps_every_epoch_for_any_shard_count() {
        for (shard_count, rewind_count) in [(1, 0), (24, 31), (192, 3), (4096, 31)] {
            let cursor = create_rewound_cursor(shard_count, rewind_count);
            assert!(format!("{cursor:#}").parse() == Ok(cursor), "shard_count={shard_count}");
        }
    }

    /// Returns the bytes of the text without its checksum.
    fn decode_content(cursor: &Cursor) -> Vec<u8> {
        let bytes = URL_SAFE_NO_PAD.decode(cursor.to_string()).unwrap();
        bytes[..bytes.len() - 4].to_vec()
    }

    #[test]
    fn has_the_format_of_the_previous_release_after_a_rewind() {
        type Fields = (u8, u32, BTreeMap<GroupId, OutputSequence>, BTreeMap<GroupId, BranchId>);
        let cursor = create_rewound_cursor(2, 3);
        let mut fields: Fields = codec::decode_value(&decode_content(&cursor)).unwrap();
        assert_eq!((fields.0, &fields.2), (FORMAT_WITH_HISTORY, &cursor.positions));
        assert!(cursor.histories.iter().all(|(shard, history)| fields.3[shard] == *history));

        // Release 0.3 can pass the start of another epoch, so its cursor has none.
        let sequence = fields.2[&GroupId(1)] + 1;
        fields.2.insert(GroupId(1), sequence);
        let mut bytes = codec::encode_value(&fields);
        bytes.extend(compute_checksum(&bytes));
        let expected = Cursor { positions: fields.2, epochs: BTreeMap::new(), ..cursor };
        assert_eq!(URL_SAFE_NO_PAD.encode(bytes).parse(), Ok(expected));
    }
}
