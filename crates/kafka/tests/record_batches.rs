//! Compares the record batch codec with that of `kafka-protocol`, and gives it damaged input.

use bytes::{Bytes, BytesMut};
use kafka_protocol::{
    ResponseError,
    records::{Compression, RecordBatchDecoder, RecordBatchEncoder, RecordEncodeOptions},
};
use proptest::{
    collection::vec,
    option,
    prelude::*,
    sample::{Index, select},
};
use tailfold_kafka::{
    Refusal,
    records::{Batch, BatchWriter},
};

const CODECS: [Compression; 5] = [
    Compression::None,
    Compression::Gzip,
    Compression::Snappy,
    Compression::Lz4,
    Compression::Zstd,
];

type Records = Vec<(Vec<u8>, Option<Vec<u8>>)>;

/// Writes `records` with `BatchWriter`, and has `kafka-protocol` read and compress them.
fn encode_records(records: &Records, compression: Compression) -> Vec<u8> {
    let mut writer = BatchWriter::new(0, 0);
    for (offset, (key, value)) in (0..).zip(records) {
        writer.push_record(offset, key, value.as_deref(), &[("other", b""), ("key", key)]);
    }
    let decoded = RecordBatchDecoder::decode(&mut Bytes::from(writer.finish_batch(None))).unwrap();
    let mut encoded = BytesMut::new();
    RecordBatchEncoder::encode(
        &mut encoded,
        &decoded.records,
        &RecordEncodeOptions { version: 2, compression },
    )
    .unwrap();
    encoded.into()
}

fn decode_records(mut encoded: &[u8], budget_bytes: usize) -> Result<Records, Refusal> {
    let mut records = Records::new();
    while !encoded.is_empty() {
        let batch = Batch::decode(&mut encoded, &mut |size_bytes| size_bytes <= budget_bytes)?;
        batch.visit_records(|_, record| {
            let key = record.find_header("key").filter(|key| Some(*key) == record.key);
            records.push((key.unwrap_or_default().into(), record.value.map(Vec::from)));
            Ok::<_, Refusal>(())
        })?;
    }
    Ok(records)
}

fn generate_records() -> impl Strategy<Value = Records> {
    vec((vec(any::<u8>(), 0..80), option::of(vec(any::<u8>(), 0..300))), 1..80)
}

proptest! {
    #[test]
    fn agrees_with_the_reference_codec(records in generate_records(), codec in select(&CODECS)) {
        prop_assert_eq!(decode_records(&encode_records(&records, codec), 1 << 20).unwrap(), records);
    }

    #[test]
    fn refuses_damage_and_survives_it_under_a_valid_checksum(
        records in generate_records(),
        codec in select(&CODECS),
        (index, mask) in (any::<Index>(), 1..=u8::MAX),
    ) {
        let mut encoded = encode_records(&records, codec);
        let index = 21 + index.index(encoded.len() - 21);
        prop_assert!(decode_records(&encoded[..index], 1 << 20).is_err());
        encoded[index] ^= mask;
        let refusal = decode_records(&encoded, 1 << 20).unwrap_err();
        prop_assert_eq!(refusal.code, ResponseError::CorruptMessage);
        let checksum = crc_fast::crc32_iscsi(&encoded[21..]);
        encoded[17..21].copy_from_slice(&checksum.to_be_bytes());
        let _ = decode_records(&encoded, 1 << 20);
    }
}

#[test]
fn bounds_decompression_by_the_batch_limit_and_the_memory_budget() {
    let records = vec![(b"m1".to_vec(), Some(vec![0; 1 << 20])); 17];
    for codec in &CODECS[1..] {
        let encoded = encode_records(&records, *codec);
        let codes = [17 << 20, 1 << 20]
            .map(|budget_bytes| decode_records(&encoded, budget_bytes).unwrap_err().code);
        assert_eq!(
            codes,
            [ResponseError::MessageTooLarge, ResponseError::RequestTimedOut],
            "{codec:?}"
        );
    }
}
