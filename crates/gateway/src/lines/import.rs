//! Reads the records of an import from JSON Lines. Each line is a record's data, and holds its key and its time.

use jiff::tz::TimeZone;
use tailfold_client::{ImportSource, build_line_error};
use tailfold_protocol::{Error, import::ImportRecord, text::parse_timezone};

use super::{
    TimeUnit,
    fields::{FieldSelector, check_key_whitespace, parse_key, require_field},
    parse_json_line,
    record_time::parse_record_time,
};

/// Lines that can be read twice.
pub trait LineSource {
    /// Returns the next line that is not blank, without its ending, and its number.
    fn read_line(&mut self) -> Result<Option<(&[u8], u64)>, Error>;

    /// Continues at the first line.
    fn rewind_lines(&mut self) -> Result<(), Error>;
}

/// Where a line has its key and its time.
#[derive(Clone, Copy, Debug)]
pub struct ImportFields<'a> {
    pub key_field: &'a str,
    pub time_field: &'a str,
    pub time_unit: Option<TimeUnit>,
    /// The zone of times that have no offset.
    pub timezone: Option<&'a str>,
}

pub struct JsonLinesSource<'a, L> {
    lines: L,
    fields: ImportFields<'a>,
    zone: Option<TimeZone>,
    /// That of the last record.
    key: String,
}

impl<'a, L: LineSource> JsonLinesSource<'a, L> {
    pub fn new(lines: L, fields: ImportFields<'a>) -> Result<Self, Error> {
        Ok(Self {
            lines,
            fields,
            zone: fields.timezone.map(parse_timezone).transpose()?,
            key: String::new(),
        })
    }
}

impl<L: LineSource> ImportSource for JsonLinesSource<'_, L> {
    const HAS_FIELDS_IN_DATA: bool = true;

    fn read_record(&mut self) -> Result<Option<(ImportRecord<'_>, u64)>, Error> {
        let Some((data, line_number)) = self.lines.read_line()? else { return Ok(None) };
        let ImportFields { key_field, time_field, time_unit, .. } = self.fields;
        let mut parse_fields = || {
            let [key, time] = parse_json_line(
                data,
                FieldSelector { names: [Some(key_field), Some(time_field)] },
            )?;
            (*parse_key(key_field, require_field(key_field, key)?)?).clone_into(&mut self.key);
            check_key_whitespace(&self.key)?;
            parse_record_time(require_field(time_field, time)?, time_unit, self.zone.as_ref())
        };
        let original_time = parse_fields().map_err(|error| build_line_error(line_number, error))?;
        Ok(Some((ImportRecord { key: &self.key, original_time, data }, line_number)))
    }

    fn rewind_records(&mut self) -> Result<(), Error> {
        self.lines.rewind_lines()
    }
}
