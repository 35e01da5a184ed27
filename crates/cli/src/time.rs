//! Times on the command line.

use tailfold_protocol::{Error, Timestamp, text};

#[derive(clap::Args)]
pub struct TimezoneArguments {
    /// The zone of times that have no offset, such as UTC or Europe/Berlin
    #[arg(long, value_name = "ZONE", allow_hyphen_values = true)]
    timezone: Option<String>,
}

impl TimezoneArguments {
    pub fn parse_time(&self, time: &str) -> Result<Timestamp, Error> {
        text::parse_time(time, self.timezone.as_deref())
    }

    pub fn parse_start_time(&self, time: &str) -> Result<Timestamp, Error> {
        text::parse_start_time(time, self.timezone.as_deref())
    }

    pub fn parse_period_start(&self, time: &str) -> Result<Timestamp, Error> {
        text::parse_period_start(time, self.timezone.as_deref())
    }
}
