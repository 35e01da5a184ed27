//! Property tests of the wire decoder. A failure prints the seed that reproduces it.

use proptest::{collection::vec, prelude::*};
use tailfold_protocol::{
    AppId, Error, GroupId, LaneId, NodeId, ProducerId, RequestId, Role, Term,
    access::Token,
    codec::{decode_value, encode_value},
    limits::MAX_FRAME_BYTES,
    message::{Message, Request, Response},
    records::AppendBatch,
    shard::{Append, ShardRequest, ShardResponse},
    version::FormatVersion,
};
use tailfold_transport::frame::{
    FrameDecoder, FrameError, decode_preamble, encode_frame, encode_preamble,
};

fn generate_message() -> impl Strategy<Value = Message> {
    let build_request = |id, request| Message::Request {
        id: RequestId(id),
        group: GroupId(id as u32),
        request: Request::Shard(request),
    };
    prop_oneof![
        ".*".prop_map(|text| Message::Authenticate(Token(text))),
        any::<u64>().prop_map(|known_version| Message::WatchClusterMap { known_version }),
        (any::<u64>(), ".*").prop_map(|(id, text)| Message::Response {
            id: RequestId(id),
            result: Err(Error::Unavailable(text)),
        }),
        vec(any::<(u32, u64, u32)>(), 0..20).prop_map(|leaders| {
            let convert =
                |(group, term, node)| (GroupId(group), Term(term), NodeId::new(Role::Log, node));
            Message::Leaders(leaders.into_iter().map(convert).collect())
        }),
        any::<(u64, u32)>().prop_map(move |(id, app)| {
            build_request(id, ShardRequest::ListDeployments { app: AppId(app), after: None })
        }),
        (any::<u64>(), vec(any::<u8>(), 0..600)).prop_map(move |(sequence, bytes)| {
            let (producer, records) = (ProducerId(1), AppendBatch(bytes));
            let append = Append {
                producer,
                sequence,
                first_unacknowledged_sequence: 0,
                records,
                stops_at_conflict: false,
                secret: 0,
                authors: Default::default(),
            };
            build_request(sequence, ShardRequest::Append(append))
        }),
    ]
}

fn encode_stream(messages: &[Message]) -> Vec<u8> {
    let mut stream = Vec::new();
    for message in messages {
        encode_frame(FormatVersion::LATEST, message, &mut stream).unwrap();
    }
    stream
}

/// Returns the encodings of the decoded messages, and the error that ended the stream.
fn decode_stream(stream: &[u8], chunk_bytes: usize) -> (Vec<Vec<u8>>, Result<(), FrameError>) {
    let mut decoder = FrameDecoder::default();
    let mut messages = Vec::new();
    let result = stream.chunks(chunk_bytes).try_for_each(|chunk| {
        decoder.decode_chunk(FormatVersion::LATEST, chunk, |message| {
            messages.push(encode_value(&message))
        })
    });
    (messages, result)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn any_chunking_yields_the_same_messages(messages in vec(generate_message(), 0..8), chunk_bytes in 1..700usize) {
        let expected: Vec<_> = messages.iter().map(encode_value).collect();
        prop_assert_eq!(decode_stream(&encode_stream(&messages), chunk_bytes), (expected, Ok(())));
    }

    #[test]
    fn a_truncated_stream_yields_a_prefix(messages in vec(generate_message(), 1..8), cut: prop::sample::Index) {
        let stream = encode_stream(&messages);
        let (decoded, result) = decode_stream(&stream[..cut.index(stream.len())], 64);
        prop_assert_eq!(result, Ok(()));
        prop_assert!(decoded.len() < messages.len());
        prop_assert!(decoded.iter().zip(&messages).all(|(actual, expected)| *actual == encode_value(expected)));
    }

    #[test]
    fn a_corrupt_stream_decodes_the_same_under_any_chunking(
        messages in vec(generate_message(), 1..8),
        changes in vec(any::<(prop::sample::Index, u8)>(), 1..4),
        chunk_bytes in 1..700usize,
    ) {
        let mut stream = encode_stream(&messages);
        for (index, byte) in changes {
            *index.get_mut(&mut stream) = byte;
        }
        prop_assert_eq!(decode_stream(&stream, chunk_bytes), decode_stream(&stream, stream.len()));
    }

    /// Small bytes are valid variant indexes and lengths, so they reach nested decoders.
    #[test]
    fn a_complete_frame_yields_one_message_or_an_error(body in vec(prop_oneof![0..12u8, any::<u8>()], 0..120)) {
        let stream = [&(body.len() as u32).to_le_bytes(), &body[..]].concat();
        let (decoded, result) = decode_stream(&stream, 7);
        prop_assert_eq!(decoded.len(), usize::from(result.is_ok()));
    }
}

#[test]
fn refuses_an_oversized_frame_at_its_header() {
    let header = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes();
    assert_eq!(decode_stream(&header, 1).1, Err(FrameError::TooLarge(MAX_FRAME_BYTES + 1)));
}

#[test]
fn replaces_an_oversized_response_with_an_error() {
    let response = Response::Shard(ShardResponse::Bytes(vec![0; MAX_FRAME_BYTES].into()));
    let (message, mut frame) =
        (Message::Response { id: RequestId(7), result: Ok(response) }, Vec::new());
    encode_frame(FormatVersion::LATEST, &message, &mut frame).unwrap();
    let decoded: Message = decode_value(&frame[size_of::<u32>()..]).unwrap();
    assert!(matches!(
        decoded,
        Message::Response { id: RequestId(7), result: Err(Error::TooLarge { .. }) }
    ));
}

#[test]
fn refuses_another_protocol_or_version() {
    let mut preamble = encode_preamble(LaneId(3));
    assert_eq!(decode_preamble(preamble), Ok(LaneId(3)));
    preamble[4] = 99;
    assert_eq!(decode_preamble(preamble), Err(FrameError::UnsupportedVersion(99)));
    assert_eq!(decode_preamble(*b"GET / HT"), Err(FrameError::WrongMagic(*b"GET / HT")));
}
