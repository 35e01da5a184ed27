//! Combines consecutive steps of a replay into one job.
//!
//! A short replay costs less than handing it to a thread, so its steps are collected while their
//! data is read, and run together.

use crate::{
    AuditError, Auditor,
    span::{Span, SpanReader},
};

/// Collected steps run once their spans have this size.
const MAX_DEFERRED_BYTES: usize = 64 << 10;

/// The steps that produce a `T` and have not run yet.
pub struct DeferredJob<T>(Box<dyn FnOnce() -> Result<T, AuditError> + Send>);

impl<T: Send + 'static> DeferredJob<T> {
    pub fn new(step: impl FnOnce() -> Result<T, AuditError> + Send + 'static) -> Self {
        Self(Box::new(step))
    }

    pub fn add_step<U: Send + 'static>(
        self,
        step: impl FnOnce(T) -> Result<U, AuditError> + Send + 'static,
    ) -> DeferredJob<U> {
        DeferredJob::new(move || step(self.0()?))
    }

    /// Adds a call of `fold_span` for each span of `reader`.
    pub async fn add_spans(
        mut self,
        auditor: &Auditor,
        mut reader: SpanReader,
        fold_span: fn(&mut T, &Span) -> Result<(), AuditError>,
    ) -> Result<Self, AuditError> {
        let mut size_bytes = 0;
        while let Some(span) = reader.read_span().await? {
            size_bytes += span.inputs.get_size_bytes()
                + span.outputs.as_ref().map_or(0, |outputs| outputs.get_size_bytes());
            self = self.add_step(move |mut value| fold_span(&mut value, &span).map(|()| value));
            if size_bytes >= MAX_DEFERRED_BYTES {
                let value = self.run_steps(auditor).await?;
                (self, size_bytes) = (Self::new(|| Ok(value)), 0);
            }
        }
        Ok(self)
    }

    pub async fn run_steps(self, auditor: &Auditor) -> Result<T, AuditError> {
        auditor.run_job(self.0).await
    }
}
