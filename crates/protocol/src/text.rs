//! Text that users write: durations, times and files that may start with a byte order mark.

use std::{cell::OnceCell, time::Duration};

use jiff::{
    SignedDuration, Span, SpanRelativeTo,
    civil::{Date, DateTime},
    fmt::temporal::{DateTimeParser, Pieces},
    tz::{AmbiguousOffset, Offset, TimeZone},
};

use serde::{Deserialize, Deserializer};

use crate::{Error, Timestamp};

/// Parses a duration such as `500ms`, `20s`, `1h30m` or `400d`. A day is 24 hours.
pub fn parse_duration(text: &str) -> Result<Duration, Error> {
    let parse_span = || {
        let span: Span = text.trim().parse().ok()?;
        let duration: SignedDuration =
            span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?;
        duration.try_into().ok()
    };
    parse_span().ok_or_else(|| {
        Error::InvalidRequest(format!(
            "invalid duration {text:?}: expected a number and a unit (us, ms, s, m, h, d or w), \
             such as 500ms, 20s or 400d"
        ))
    })
}

/// Reads a configuration field with [`parse_duration`].
pub fn deserialize_duration<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Duration, D::Error> {
    parse_duration(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

/// Formats `duration` in the largest unit that represents it exactly, as `parse_duration` accepts.
pub fn format_duration(duration: Duration) -> String {
    const UNITS: [(&str, u128); 5] = [
        ("d", 86_400_000_000),
        ("h", 3_600_000_000),
        ("m", 60_000_000),
        ("s", 1_000_000),
        ("ms", 1000),
    ];
    let total_us = duration.as_micros();
    if total_us == 0 {
        return "0s".to_owned();
    }
    let exact_unit = UNITS.into_iter().find(|(_, unit_us)| total_us.is_multiple_of(*unit_us));
    let (unit, unit_us) = exact_unit.unwrap_or(("us", 1));
    format!("{}{unit}", total_us / unit_us)
}

/// Parses an RFC 3339 time, or a local time such as `2027-01-07 10:31` in `timezone`.
///
/// An offset in `text` takes precedence over `timezone`. A local time that a daylight saving
/// transition skips or repeats is an error. So is a date without a time, which can mean the start
/// or the end of that day.
pub fn parse_time(text: &str, timezone: Option<&str>) -> Result<Timestamp, Error> {
    parse_time_in_zone(text, timezone.map(parse_timezone).transpose()?.as_ref())
}

/// Like [`parse_time`], with a result of [`parse_timezone`].
pub fn parse_time_in_zone(text: &str, zone: Option<&TimeZone>) -> Result<Timestamp, Error> {
    match parse_time_or_date(text, zone)? {
        (time, None) => Ok(time),
        (_, Some(date)) => Err(Error::InvalidRequest(format!(
            "invalid time {text:?}: it has no time of day; pass \"{date} 23:59:59.999999\" for the \
             end of that day, or \"{date} 00:00\" for its start"
        ))),
    }
}

/// Like [`parse_time`], for an inclusive lower bound. A date means its first microsecond.
pub fn parse_start_time(text: &str, timezone: Option<&str>) -> Result<Timestamp, Error> {
    Ok(parse_time_or_date(text, timezone.map(parse_timezone).transpose()?.as_ref())?.0)
}

/// Like [`parse_time`], for the exclusive lower bound of a period. A date means the last
/// microsecond before it, so that the period includes the whole day.
pub fn parse_period_start(text: &str, timezone: Option<&str>) -> Result<Timestamp, Error> {
    let (time, date) =
        parse_time_or_date(text, timezone.map(parse_timezone).transpose()?.as_ref())?;
    Ok(Timestamp(time.0 - i64::from(date.is_some())))
}

/// If `text` has no time of day, returns the start of its date, and that date.
fn parse_time_or_date(
    text: &str,
    zone: Option<&TimeZone>,
) -> Result<(Timestamp, Option<Date>), Error> {
    let create_error =
        |reason: String| Error::InvalidRequest(format!("invalid time {text:?}: {reason}"));
    let (normalized, mut abbreviation) = (OnceCell::new(), None);
    let parse_normalized = |_| {
        let time;
        (time, abbreviation) = normalize_time(text);
        Pieces::parse(normalized.get_or_init(|| time))
    };
    let pieces = Pieces::parse(text).or_else(parse_normalized).map_err(|_| {
        create_error(
            "expected RFC 3339, such as 2027-01-07T10:31:00Z, or a local time, such as \
             \"2027-01-07 10:31\", with a timezone"
                .into(),
        )
    })?;
    // As in 2027-01-07T10:31[Europe/Berlin].
    let zone = pieces
        .to_time_zone()
        .map_err(|error| create_error(error.to_string()))?
        .or_else(|| zone.cloned());
    let local_time = pieces.date().to_datetime(pieces.time().unwrap_or_default());
    let resolve_abbreviation = |name| {
        let offset = zone.as_ref().and_then(|zone| find_abbreviated_offset(zone, local_time, name));
        offset.filter(|offset| pieces.to_numeric_offset().is_none_or(|stated| stated == *offset)).ok_or_else(|| {
            create_error(format!("{name:?} is not the abbreviation of the timezone at that time; use a 24-hour time with an offset such as +01:00"))
        })
    };
    let stated_offset = abbreviation.map(resolve_abbreviation).transpose()?;
    let offset = match (stated_offset.or(pieces.to_numeric_offset()), zone) {
        (Some(offset), _) => offset,
        (None, None) => {
            return Err(create_error(
                "it has no time zone; add Z or an offset such as +01:00, or pass --timezone \
                 (over HTTP: timezone=), such as Europe/Berlin"
                    .into(),
            ));
        }
        (None, Some(zone)) => match zone.to_ambiguous_timestamp(local_time).offset() {
            AmbiguousOffset::Unambiguous { offset } => offset,
            AmbiguousOffset::Gap { before, after } | AmbiguousOffset::Fold { before, after } => {
                return Err(create_error(format!(
                    "the time zone skips or repeats it when its offset changes from {before} to \
                     {after}; add one of these offsets"
                )));
            }
        },
    };
    let timestamp =
        offset.to_timestamp(local_time).map_err(|error| create_error(error.to_string()))?;
    Ok((Timestamp(timestamp.as_microsecond()), pieces.time().is_none().then(|| pieces.date())))
}

/// Joins the words of a time, and attaches a separate offset such as `+02`, `UTC` or `GMT-5`. Any
/// other last word is returned as an abbreviation.
fn normalize_time(text: &str) -> (String, Option<&str>) {
    let mut words: Vec<_> = text.split_whitespace().collect();
    let has_suffix = matches!(words[..], [.., time, _] if time.contains(':'));
    let suffix = words.pop_if(|_| has_suffix);
    // An hour can have one digit.
    let pad_hour =
        |word: &&str| if word.find(':') == Some(1) { format!("0{word}") } else { word.to_string() };
    let time = Vec::from_iter(words.iter().map(pad_hour)).join(" ");
    let Some(suffix) = suffix else { return (time, None) };
    match normalize_offset(suffix) {
        Some(offset) => (time + &offset, None),
        None => (time, Some(suffix)),
    }
}

/// Converts an offset such as `+02`, `UTC` or `GMT-5` to its form in ISO 8601.
fn normalize_offset(text: &str) -> Option<String> {
    let text = text.to_ascii_uppercase().replace('\u{2212}', "-");
    let offset = text.strip_prefix("UTC").or(text.strip_prefix("GMT")).unwrap_or(&text);
    match offset.split_at_checked(1) {
        _ if matches!(&*text, "UTC" | "GMT" | "Z") => Some("Z".into()),
        Some((sign @ ("+" | "-"), digits)) => {
            let padding = if digits.find(':').unwrap_or(digits.len()) == 1 { "0" } else { "" };
            Some(format!("{sign}{padding}{digits}"))
        }
        _ => None,
    }
}

/// Returns the offset of `local_time` in `zone` that has the abbreviation `name`, such as `CEST`.
fn find_abbreviated_offset(zone: &TimeZone, local_time: DateTime, name: &str) -> Option<Offset> {
    let ambiguous = zone.to_ambiguous_timestamp(local_time);
    let candidates = [ambiguous.earlier(), ambiguous.later()].into_iter().flatten();
    let mut infos = candidates.map(|timestamp| zone.to_offset_info(timestamp));
    infos.find(|info| info.abbreviation().eq_ignore_ascii_case(name)).map(|info| info.offset())
}

/// Accepts no POSIX rule, in which `UTC+2` is two hours behind UTC.
pub fn parse_timezone(name: &str) -> Result<TimeZone, Error> {
    let parse_offset = |name| DateTimeParser::new().parse_time_zone(normalize_offset(name)?).ok();
    TimeZone::get(name.trim()).ok().or_else(|| parse_offset(name.trim())).ok_or_else(|| {
        Error::InvalidRequest(format!(
            "unknown timezone {name:?}: expected UTC, a name such as Europe/Berlin, or an offset \
             such as +01:00"
        ))
    })
}

/// Returns `text` without its leading UTF-8 byte order mark, if it has one.
pub fn strip_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_round_trip() {
        for (text, expected_ms) in
            [("500ms", 500), ("20s", 20_000), ("90m", 5_400_000), ("400d", 34_560_000_000)]
        {
            let duration = parse_duration(text).unwrap();
            assert_eq!(duration, Duration::from_millis(expected_ms));
            assert_eq!(format_duration(duration), text);
        }
        assert_eq!(parse_duration("1.5s").unwrap(), Duration::from_millis(1500));
    }

    #[test]
    fn rejects_durations_without_a_fixed_positive_length() {
        for text in ["20", "", "-5s", "3 months", "fast"] {
            assert!(parse_duration(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn parses_offsets_and_local_times() {
        for (text, timezone) in [
            ("2027-01-07T09:31:00Z", None),
            ("2027-01-07T10:31:00+01:00", Some("Asia/Tokyo")),
            ("2027-01-07 10:31", Some("Europe/Berlin")),
            ("2027-01-07 10:31", Some("+01:00")),
            ("2027-01-07 10:31:00.000000 +01:00 ", Some("UTC")),
            ("2027-01-07\u{a0} 11:31 +02", None),
            ("2027-01-07 09:31 UTC", None),
            ("2027-01-07 9:31", Some("UTC")),
            ("2027-01-07 4:31:00 -5:00", None),
            ("2027-01-07 04:31 GMT\u{2212}5", None),
            ("2027-01-07 15:01 GMT+5:30", None),
            ("2027-01-07 10:31 CET", Some("Europe/Berlin ")),
            ("2027-01-07T10:31[Europe/Berlin]", Some("UTC")),
            (" 2027-01-07t09:31:00.000000z ", None),
        ] {
            assert_eq!(
                parse_time(text, timezone).unwrap().to_string(),
                "2027-01-07T09:31:00.000000Z"
            );
        }
    }

    #[test]
    fn a_timezone_has_the_sign_of_the_same_suffix_in_a_time() {
        for (timezone, local_time) in [
            ("UTC+2", "11:31"),
            ("GMT+1", "10:31"),
            ("utc-05:00", "04:31"),
            ("GMT\u{2212}5", "04:31"),
            ("UTC+5:30", "15:01"),
            ("UTC+0530", "15:01"),
            ("GMT+0", "09:31"),
            ("GMT", "09:31"),
        ] {
            let text = format!("2027-01-07 {local_time}");
            let suffixed = format!("{text} {timezone}");
            for time in [parse_time(&text, Some(timezone)), parse_time(&suffixed, None)] {
                assert_eq!(time.unwrap().to_string(), "2027-01-07T09:31:00.000000Z", "{timezone}");
            }
        }
    }

    #[test]
    fn rejects_posix_timezones() {
        for timezone in ["UTC2", "CET+1", "MSK+3", "UTC 2", "UTC+2DST,M3.5.0,M10.5.0", ""] {
            let message = parse_time("2027-01-07 10:31", Some(timezone)).unwrap_err().to_string();
            assert!(message.contains("unknown timezone"), "{message}");
        }
    }

    #[test]
    fn lower_bounds_include_the_whole_date() {
        let zone = Some("Europe/Berlin");
        let midnight = parse_time("2026-12-01 00:00", zone).unwrap();
        assert_eq!(parse_start_time("2026-12-01", zone).unwrap(), midnight);
        assert_eq!(parse_period_start("2026-12-01", zone).unwrap(), Timestamp(midnight.0 - 1));
        assert_eq!(parse_period_start("2026-12-01 00:00", zone).unwrap(), midnight);
    }

    #[test]
    fn rejects_ambiguous_times() {
        for (text, timezone, expected_reason) in [
            ("2026-12-31", Some("UTC"), "\"2026-12-31 23:59:59.999999\" for the end"),
            ("2027-01-07 10:31", None, "no time zone"),
            ("2027-03-28 02:30", Some("Europe/Berlin"), "skips or repeats"),
            ("2027-10-31 02:30", Some("Europe/Berlin"), "skips or repeats"),
            ("2027-01-07 10:31 CEST", Some("Europe/Berlin"), "abbreviation"),
            ("2027-01-07 10:31 PM", Some("Europe/Berlin"), "24-hour"),
            ("01/07/2027 10:31", Some("UTC"), "expected RFC 3339"),
            ("2027-01-07 10:31", Some("Mars/Olympus"), "unknown timezone"),
        ] {
            let message = parse_time(text, timezone).unwrap_err().to_string();
            assert!(message.contains(expected_reason), "{message}");
        }
    }
}
