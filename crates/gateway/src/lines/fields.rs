//! Extracts the values of options such as `--key-field` from a JSON record.
//!
//! One pass validates the record, and allocates only for a name or a value that has escapes.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error as _, MapAccess, Visitor},
};
use serde_json::value::RawValue;
use tailfold_protocol::Error;

use super::{Text, parse_json_line};

/// Keys are compared byte for byte, so a padded field would silently create a second workload.
pub fn check_key_whitespace(key: &str) -> Result<(), Error> {
    if key.trim() == key {
        return Ok(());
    }
    Err(Error::InvalidRequest(format!(
        "the workload key {key:?} starts or ends with whitespace; remove it, or pass this key as KEY"
    )))
}

/// Returns the string or the integer in each named top-level field of `record`. Without any name,
/// `record` need not be JSON.
pub fn select_fields<'a>(
    record: &'a [u8],
    names: [Option<&str>; 2],
) -> Result<[Option<Cow<'a, str>>; 2], Error> {
    if names == [None, None] {
        return Ok([None, None]);
    }
    let values = parse_json_line(record, FieldSelector { names })?;
    let parse_field = |index: usize| {
        let Some(name) = names[index] else { return Ok(None) };
        parse_key(name, require_field(name, values[index])?).map(Some)
    };
    Ok([parse_field(0)?, parse_field(1)?])
}

pub(super) fn require_field<'a>(
    name: &str,
    value: Option<&'a RawValue>,
) -> Result<&'a RawValue, Error> {
    value.ok_or_else(|| Error::InvalidRequest(format!("the record has no field {name:?}")))
}

pub(super) fn parse_key<'a>(name: &str, value: &'a RawValue) -> Result<Cow<'a, str>, Error> {
    let json = value.get();
    // 4711.0 and 4.711e3 would name other workloads than 4711, so only digits are accepted.
    if json.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit()) {
        return Ok(json.into());
    }
    match Text::deserialize(value) {
        Ok(Text(text)) if !text.is_empty() => Ok(text),
        _ => Err(Error::InvalidRequest(format!(
            "field {name:?} is {json:.40}; expected a non-empty string or an integer"
        ))),
    }
}

pub(super) struct FieldSelector<'a> {
    pub names: [Option<&'a str>; 2],
}

impl<'de> DeserializeSeed<'de> for FieldSelector<'_> {
    type Value = [Option<&'de RawValue>; 2];

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for FieldSelector<'_> {
    type Value = [Option<&'de RawValue>; 2];

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut values = [None, None];
        while let Some((Text(name), value)) = map.next_entry()? {
            for (selected_name, selected_value) in self.names.iter().zip(&mut values) {
                if *selected_name == Some(&name) && selected_value.replace(value).is_some() {
                    return Err(A::Error::custom(format!("duplicate field {name:?}")));
                }
            }
        }
        Ok(values)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_merchant(record: &str) -> Result<String, Error> {
        let [merchant, _] = select_fields(record.as_bytes(), [Some("merchant"), None])?;
        Ok(merchant.unwrap().into_owned())
    }

    #[test]
    fn selects_top_level_strings_and_integers() {
        assert_eq!(select_merchant(r#"{"card":{"merchant":1},"merchant":-7}"#).unwrap(), "-7");
        assert_eq!(select_merchant(r#"{"\u006derchant": "caf\u00e9"}"#).unwrap(), "café");
    }

    #[test]
    fn refuses_a_missing_or_ambiguous_field() {
        for (record, expected_cause) in [
            (r#"{"card":{"merchant":1}}"#, "no field"),
            (r#"{"merchant":1,"merchant":2}"#, "duplicate field"),
            (r#"{"merchant":4.711e3}"#, "is 4.711e3"),
            (r#"{"merchant":""}"#, "non-empty"),
            (r#"{"merchant":1}{"merchant":2}"#, "trailing characters"),
            (r#"[{"merchant":1}]"#, "expected a JSON object"),
        ] {
            let message = select_merchant(record).unwrap_err().to_string();
            assert!(message.contains(expected_cause), "{record}: {message}");
        }
    }
}
