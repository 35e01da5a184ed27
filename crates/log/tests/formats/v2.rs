//! Version 2.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    codec,
    step::Step,
    version::{FormatVersion::V2, since_v3},
};

use crate::{Sample, encode_in, parse_samples, samples::check_samples};

fn list_samples() -> impl Iterator<Item = Sample> {
    parse_samples(include_str!("samples_v2.txt"))
}

#[test]
fn samples_of_release_0_2_keep_their_values_and_their_bytes() {
    check_samples(V2, list_samples());
}

/// A step holds these encodings as opaque bytes, which no connection or entry transcodes.
#[test]
fn the_outputs_and_effects_of_a_version_2_step_decode() {
    let concatenate_samples = |type_name, prefix: &[u8]| -> Vec<u8> {
        let samples = list_samples().filter(|sample| sample.0 == type_name);
        samples.flat_map(|sample| [prefix, &sample.1].concat()).collect()
    };
    let (outputs, effects) =
        (concatenate_samples("StepOutput", &[]), concatenate_samples("Effect", &[0]));
    let sample = list_samples().find(|sample| sample.0 == "Step").unwrap().1;
    let mut step: Step<'_> = codec::decode_value_in(V2, &sample).unwrap();
    (step.outputs, step.effects.0) = (&outputs, &effects);
    let actual = Vec::from_iter(step.decode_outputs());
    assert_eq!(actual, Vec::from_iter(codec::decode_sequence_in(V2, &outputs)));
    let actual = Vec::from_iter(step.effects.decode());
    assert_eq!(actual, Vec::from_iter(codec::decode_sequence_in(V2, &effects)));
}

#[test]
fn version_2_omits_a_new_field_and_refuses_a_new_variant() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Extended {
        #[serde(default, with = "since_v3")]
        added: u8,
        last: u8,
    }
    assert_eq!(encode_in(V2, &Extended { added: 5, last: 7 }), [7]);
    assert_eq!(codec::decode_value_in(V2, &[7]), Ok(Extended { added: 0, last: 7 }));
    assert_eq!(codec::encode_stored(&Extended { added: 5, last: 7 }), [0x80, 0, b'V', 3, 5, 7]);

    #[derive(Serialize)]
    enum LogKind {
        Inputs,
        Outputs,
        Added,
    }
    assert_eq!(encode_in(V2, &(LogKind::Inputs, LogKind::Outputs)), [0, 1]);
    let error = codec::encode_into_in(V2, &LogKind::Added, &mut Vec::new()).unwrap_err();
    assert_eq!(error.to_string(), "LogKind::Added");
}
