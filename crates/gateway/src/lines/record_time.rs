//! The spellings of a time in a field of a JSON record.

use std::ops::Range;

use jiff::{fmt::rfc2822, tz::TimeZone};
use serde::Deserialize;
use serde_json::value::RawValue;
use tailfold_protocol::{Error, Timestamp, text::parse_time_in_zone};

use super::Text;

/// The years 1990 to 2099. A number lies in them in at most one unit, and a date such as 20260301 in none.
const INFERRED_RANGE_US: Range<i64> = 631_152_000_000_000..4_102_444_800_000_000;

/// The unit of a time that is a number since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, utoipa::ToSchema)]
pub enum TimeUnit {
    #[serde(rename = "s")]
    Seconds,
    #[serde(rename = "ms")]
    Milliseconds,
    #[serde(rename = "us")]
    Microseconds,
    #[serde(rename = "ns")]
    Nanoseconds,
}

impl std::str::FromStr for TimeUnit {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::IntoDeserializer::into_deserializer(text))
    }
}

impl TimeUnit {
    const ALL: [Self; 4] =
        [Self::Seconds, Self::Milliseconds, Self::Microseconds, Self::Nanoseconds];

    /// Converts `mantissa` times 10^`exponent` units, and rounds toward zero.
    fn convert_to_micros(self, (mantissa, exponent): (i128, i32)) -> Option<i64> {
        let exponent = exponent.checked_add(6 - 3 * self as i32)?;
        let factor = 10i128.checked_pow(exponent.unsigned_abs())?;
        let micros = if exponent < 0 { mantissa / factor } else { mantissa.checked_mul(factor)? };
        micros.try_into().ok()
    }
}

/// Returns the mantissa and the exponent of a decimal number. A float would round microseconds.
fn parse_decimal(text: &str) -> Option<(i128, i32)> {
    let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (integer, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let mut mantissa = i128::from(integer.parse::<u64>().ok()?);
    for digit in fraction.chars() {
        mantissa = mantissa.checked_mul(10)?.checked_add(digit.to_digit(10)?.into())?;
    }
    Some((mantissa, exponent.parse::<i32>().ok()?.checked_sub(fraction.len() as i32)?))
}

/// Parses a string or a number. Without `unit`, the magnitude of a number selects one.
pub(super) fn parse_record_time(
    value: &RawValue,
    unit: Option<TimeUnit>,
    zone: Option<&TimeZone>,
) -> Result<Timestamp, Error> {
    let json = value.get();
    let text = match json.as_bytes()[0] {
        b'"' => Text::deserialize(value).map_or(json.into(), |Text(text)| text),
        _ => json.into(),
    };
    let text = text.trim();
    let create_error =
        |reason: &str| Error::InvalidRequest(format!("invalid time {json:.60}: {reason}"));
    let is_year_first = |separator| {
        text.as_bytes().get(4) == Some(&separator) && text.as_bytes().get(7) == Some(&separator)
    };
    if is_year_first(b'-') {
        return parse_time_in_zone(text, zone);
    } else if let Some(number) = parse_decimal(text) {
        let infer_unit = || {
            TimeUnit::ALL
                .iter()
                .filter_map(|unit| unit.convert_to_micros(number))
                .find(|micros| INFERRED_RANGE_US.contains(micros))
        };
        return match unit {
            Some(unit) => unit.convert_to_micros(number).ok_or_else(|| create_error("it is out of range")),
            None => infer_unit().ok_or_else(|| create_error(
                "its unit is ambiguous; if it counts from 1970, pass --time-unit (over HTTP: time_unit=) with s, ms, us or ns",
            )),
        }
        .map(Timestamp);
    } else if is_year_first(b'/') {
        return parse_time_in_zone(&text.replacen('/', "-", 2), zone);
    }
    // RFC 2822 would take any other name of a zone for UTC.
    let has_offset = text.ends_with(|last: char| last.is_ascii_digit())
        || text.ends_with(" GMT")
        || text.ends_with(" UTC");
    if has_offset && let Ok(time) = rfc2822::DateTimeParser::new().parse_timestamp(text) {
        Ok(Timestamp(time.as_microsecond()))
    } else if text.find(['/', '.', '-']).is_some_and(|index| (1..=2).contains(&index)) {
        Err(create_error(
            "the order of its day and month is ambiguous; write the year first, as in 2027-01-07T10:31:00Z",
        ))
    } else {
        parse_time_in_zone(&text[..text.floor_char_boundary(100)], zone)
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::text::parse_timezone;

    use super::*;

    /// 2026-03-01T10:31:00Z.
    const EXPECTED_US: i64 = 1_772_361_060_000_000;

    fn parse_json(
        json: &str,
        unit: Option<TimeUnit>,
        timezone: Option<&str>,
    ) -> Result<i64, String> {
        let zone = timezone.map(|name| parse_timezone(name).unwrap());
        let result = parse_record_time(serde_json::from_str(json).unwrap(), unit, zone.as_ref());
        result.map(|time| time.0).map_err(|error| error.to_string())
    }

    #[test]
    fn accepts_the_usual_spellings() {
        for json in [
            r#""2026-03-01T10:31:00Z""#,
            r#""2026-03-01t10:31z""#,
            r#""2026-03-01T11:31:00.000+01:00""#,
            r#""2026-03-01 11:31:00+01""#,
            r#""2026-03-01 11:31:00 +0100""#,
            r#"" 2026-03-01 10:31:00 UTC ""#,
            r#""2026/03/01 10:31:00Z""#,
            r#""2026\/03\/01 10:31:00 GMT""#,
            r#""20260301T103100Z""#,
            r#""Sun, 01 Mar 2026 10:31:00 GMT""#,
            r#""1 Mar 2026 05:31:00 -0500""#,
            r#""1772361060""#,
            "1772361060",
            "1772361060.0",
            "1.77236106e9",
            "1772361060000",
            "1.77236106E+12",
            "1772361060000000",
            "1772361060000000999",
        ] {
            assert_eq!(parse_json(json, None, None), Ok(EXPECTED_US), "{json}");
        }
        assert_eq!(parse_json("1772361060.123457", None, None), Ok(EXPECTED_US + 123_457));
        assert_eq!(
            parse_json(r#""2026-03-01 11:31""#, None, Some("Europe/Berlin")),
            Ok(EXPECTED_US)
        );
        assert_eq!(parse_json("1500", Some(TimeUnit::Milliseconds), None), Ok(1_500_000));
    }

    #[test]
    fn refuses_an_ambiguous_time() {
        for (json, timezone, expected) in [
            (r#""2026-03-01 10:31""#, None, "no time zone"),
            (r#""2026-10-25 02:30""#, Some("Europe/Berlin"), "skips or repeats"),
            (r#""2026-03-01""#, Some("UTC"), "no time of day"),
            (r#""01/03/2026 10:31""#, Some("UTC"), "day and month"),
            (r#""Sun, 01 Mar 2026 10:31:00 CET""#, None, "expected RFC 3339"),
            ("20260301", None, "unit is ambiguous"),
            ("20260301103100", None, "unit is ambiguous"),
            ("1e99999", None, "unit is ambiguous"),
            ("null", None, "expected RFC 3339"),
        ] {
            let error = parse_json(json, None, timezone).unwrap_err();
            assert!(error.contains(expected), "{json}: {error}");
        }
    }
}
