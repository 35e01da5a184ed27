//! The JSON type of a CSV column, which all its cells decide together.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

/// A longer integer is an identifier, such as a card number. A time in milliseconds has 13 digits.
const MAX_INTEGER_DIGITS: usize = 13;
const GROUP_SEPARATORS: [char; 6] = ['.', ',', ' ', '\'', '\u{a0}', '\u{202f}'];
const MINUS_SIGN: char = '\u{2212}';

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnType {
    Text,
    Number,
    Boolean,
}

/// A cell that is a JSON number, apart from its decimal separator.
#[derive(Clone, Copy)]
struct Number {
    separator: Option<u8>,
    /// The separator could also group thousands, as in `1,250`.
    may_be_grouped: bool,
    has_exponent: bool,
}

fn split_digits(text: &[u8]) -> (&[u8], &[u8]) {
    text.split_at(text.iter().take_while(|byte| byte.is_ascii_digit()).count())
}

/// An exponent needs its sign, as programs write it, so that a code such as `12E3` is text.
fn parse_number(cell: &str) -> Option<Number> {
    let (integer, rest) = split_digits(cell.strip_prefix('-').unwrap_or(cell).as_bytes());
    let (separator, (fraction, exponent)) = match rest {
        [separator @ (b'.' | b','), rest @ ..] => (Some(*separator), split_digits(rest)),
        _ => (None, (&[][..], rest)),
    };
    let has_exponent = matches!(exponent, [b'e' | b'E', b'+' | b'-', digits @ ..]
        if matches!(split_digits(digits), ([_] | [_, _] | [_, _, _], [])));
    let is_valid = matches!(integer, [b'0'] | [b'1'..=b'9', ..])
        && integer.len() <= MAX_INTEGER_DIGITS
        && fraction.is_empty() == separator.is_none()
        && (has_exponent || exponent.is_empty());
    let may_be_grouped =
        integer.len() <= 3 && integer != b"0" && fraction.len() == 3 && !has_exponent;
    is_valid.then_some(Number { separator, may_be_grouped, has_exponent })
}

/// Returns the digits of an integer in which one separator groups thousands, and that separator.
fn remove_groups(integer: &str) -> Option<(String, char)> {
    let separator = integer.chars().find(|character| GROUP_SEPARATORS.contains(character))?;
    let has_valid_length = |(index, group): (usize, &str)| {
        group.len() == 3 || (index == 0 && (1..3).contains(&group.len()))
    };
    let digits = String::from_iter(integer.split(separator));
    let is_valid = integer.split(separator).enumerate().all(has_valid_length)
        && split_digits(digits.as_bytes()).1.is_empty();
    is_valid.then_some((digits, separator))
}

/// Removes the formatting of a number that has one meaning in every locale: a typographic minus sign, and
/// thousands separators before a fraction, as in `1,250.50`.
fn normalize_number(cell: &str) -> Cow<'_, str> {
    if parse_number(cell).is_some() {
        return cell.into();
    }
    let unsigned = cell.strip_prefix(['-', MINUS_SIGN]);
    let (sign, unsigned) = unsigned.map_or(("", cell), |unsigned| ("-", unsigned));
    let (integer, fraction) = unsigned.split_at(unsigned.rfind(['.', ',']).unwrap_or(0));
    match remove_groups(integer).filter(|(_, separator)| !fraction.starts_with(*separator)) {
        Some((digits, _)) => format!("{sign}{digits}{fraction}").into(),
        None => format!("{sign}{unsigned}").into(),
    }
}

/// Returns whether `cell` can be a number in a spreadsheet's format, such as `1,250`, `(3)` or `3-`.
fn may_be_number(cell: &str) -> bool {
    let negative = cell.strip_prefix('(').and_then(|rest| rest.strip_suffix(')'));
    let negative = negative.or(cell.strip_suffix('-'));
    remove_groups(negative.unwrap_or(cell).trim_start_matches(['-', MINUS_SIGN])).is_some()
        || negative.is_some_and(|number| parse_number(&normalize_number(number)).is_some())
}

fn parse_boolean(cell: &str) -> Option<&'static str> {
    ["true", "false"].into_iter().find(|name| cell.eq_ignore_ascii_case(name))
}

/// Returns whether `cell` looks like a long number that a spreadsheet has rounded, as `4.11111E+15` does.
pub fn is_rounded_number(cell: &str) -> bool {
    cell.contains("E+")
        && parse_number(cell)
            .is_some_and(|number| number.has_exponent && number.separator.is_some())
}

/// Returns whether `cell` looks like a long identifier that was formatted as a quantity, with a
/// fraction of zeros or with thousands separators. An IP address has too few groups.
pub fn is_formatted_number(cell: &str) -> bool {
    let (first, mut groups) = (split_digits(cell.as_bytes()).0.len(), cell.split(GROUP_SEPARATORS));
    if first == 0 || groups.next().is_none_or(|group| group.len() != first) {
        return false;
    }
    let groups: Vec<_> = groups.collect();
    let is_thousands = |group: &&str| matches!(split_digits(group.as_bytes()), ([_, _, _], []));
    (first >= 8 && matches!(groups[..], ["0" | "00"]))
        || (first <= 3 && groups.len() >= 4 && groups.iter().all(is_thousands))
}

/// Returns whether `cell` is what a spreadsheet or a script writes for a number that it lacks.
fn is_missing_number(cell: &str) -> bool {
    let names = ["nan", "inf", "-inf", "na", "n/a", "#n/a", "null", "none"];
    names.iter().any(|name| cell.eq_ignore_ascii_case(name))
        || (cell.starts_with('#') && cell.ends_with(['!', '?']))
}

/// What the cells of one column have shown so far.
#[derive(Clone, Default)]
pub struct ColumnSurvey {
    column_type: Option<ColumnType>,
    is_fixed: bool,
    separator: Option<u8>,
    is_separator_decimal: bool,
    /// The first cell whose separator could group thousands, and the offset of its row.
    ambiguous_cell: Option<(usize, String)>,
    /// The first cell such as `NaN` or `(3)`. If all others are numbers, it must not turn them into text.
    missing_cell: Option<(usize, String)>,
}

impl ColumnSurvey {
    /// With `fixed_type`, a cell of another type is an error.
    pub fn new(fixed_type: Option<ColumnType>) -> Self {
        Self { column_type: fixed_type, is_fixed: fixed_type.is_some(), ..Self::default() }
    }

    pub fn add_cell(&mut self, cell: &str, delimiter: u8, offset: usize) -> Result<(), String> {
        if cell.is_empty() || self.column_type == Some(ColumnType::Text) {
            return Ok(());
        }
        let number = parse_number(cell).or_else(|| parse_number(&normalize_number(cell)));
        let number = number.filter(|number| {
            number.separator.is_none_or(|separator| {
                separator != delimiter && *self.separator.get_or_insert(separator) == separator
            })
        });
        if number.is_none() && !self.is_fixed && (is_missing_number(cell) || may_be_number(cell)) {
            self.missing_cell.get_or_insert_with(|| (offset, cell.into()));
            return Ok(());
        }
        if let Some(Number { separator: Some(separator), may_be_grouped, .. }) = number {
            // A locale with decimal commas delimits by semicolons, and one with decimal points by commas.
            let is_usual = (separator == b',') == (delimiter == b';');
            self.is_separator_decimal |= is_usual || !may_be_grouped;
            if !self.is_separator_decimal && self.ambiguous_cell.is_none() {
                self.ambiguous_cell = Some((offset, cell.into()));
            }
        }
        let cell_type = match (number, parse_boolean(cell)) {
            (Some(_), _) => ColumnType::Number,
            (_, Some(_)) => ColumnType::Boolean,
            _ => ColumnType::Text,
        };
        let column_type = *self.column_type.get_or_insert(cell_type);
        if column_type != cell_type && self.is_fixed {
            let name = if column_type == ColumnType::Number { "number" } else { "boolean" };
            return Err(format!("expected a {name} as in the published table, not {cell:?}"));
        } else if column_type != cell_type {
            self.column_type = Some(ColumnType::Text);
        }
        Ok(())
    }

    /// Returns `None` for a column without values. An error has the offset of an ambiguous row.
    pub fn get_type(&self) -> Result<Option<ColumnType>, (usize, String)> {
        match (&self.missing_cell, self.column_type) {
            (Some((offset, cell)), Some(ColumnType::Number)) => {
                return Err((*offset, format!("expected a number or an empty cell, not {cell:?}")));
            }
            (Some(_), _) => return Ok(Some(ColumnType::Text)),
            (None, _) => {}
        }
        match (&self.ambiguous_cell, self.column_type) {
            (Some((offset, cell)), Some(ColumnType::Number)) if !self.is_separator_decimal => {
                Err((
                    *offset,
                    format!(
                        "{cell:?} can have decimals or a thousands separator; write {cell}0 for \
                     decimals, or remove the separator"
                    ),
                ))
            }
            _ => Ok(self.column_type),
        }
    }
}

impl ColumnType {
    /// Appends the JSON of `cell`, which a survey has found to have this type.
    pub(crate) fn write_cell(self, cell: &str, json: &mut Vec<u8>) {
        match self {
            Self::Text => serde_json::to_writer(json, cell).expect("a vector accepts every write"),
            _ if cell.is_empty() => json.extend_from_slice(b"null"),
            Self::Number => {
                let cell = normalize_number(cell);
                json.extend(cell.bytes().map(|byte| if byte == b',' { b'.' } else { byte }))
            }
            Self::Boolean => json.extend(cell.bytes().map(|byte| byte.to_ascii_lowercase())),
        }
    }
}
