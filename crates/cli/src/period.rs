//! A period of one workload's history on the command line.

use tailfold_audit::{Period, StatePoint};
use tailfold_protocol::{Error, InputOffset};

use crate::time::TimezoneArguments;

#[derive(clap::Args)]
pub struct PeriodArguments {
    /// Only the input at this offset
    #[arg(long, value_name = "N", conflicts_with_all = ["from", "to"])]
    offset: Option<u64>,
    /// Start with the input at this offset, or the first input after this time
    #[arg(long, value_name = "OFFSET|TIME", default_value = "earliest")]
    from: String,
    /// End before the input at this offset, or with the last input at or before this time
    #[arg(long, value_name = "OFFSET|TIME", default_value = "latest")]
    to: String,
    #[command(flatten)]
    timezone: TimezoneArguments,
}

impl PeriodArguments {
    pub fn parse_period(&self) -> Result<Period, Error> {
        let parse_point = |text: &str| match StatePoint::parse_offset(text) {
            Some(point) => Ok(point),
            None => self.timezone.parse_time(text).map(StatePoint::Time),
        };
        Ok(match self.offset {
            Some(offset) => Period::from_input(InputOffset(offset)),
            None => Period { from: parse_point(&self.from)?, to: parse_point(&self.to)? },
        })
    }
}
