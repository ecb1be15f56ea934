//! Which moments a backup has, and the way to one of them.

use std::collections::HashMap;
use std::fmt;
use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use ledgerline_api::Timestamp;
use ledgerline_checkpoints::{DataFile, Manifest};
use ledgerline_protocol::{Checkpoint, Epoch};

use crate::dating::Dating;
use crate::points::PointName;
use crate::{Backup, Damage, LogReader, Point, of_backup, shown};

/// Following the links of topics shows a lost segment, where a listing does not. With more segments
/// than this it can take minutes, so only a restore that copies them does it, meanwhile.
const MOST_SEGMENTS_TRACED: usize = 500;

/// What to restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// The newest epoch that the backup has.
    Latest,
    /// The state after this epoch.
    Epoch(Epoch),
    /// The state after the last epoch whose calendar time is no later than this.
    At(Timestamp),
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Moment::Latest => f.write_str("the latest moment"),
            Moment::Epoch(epoch) => write!(f, "epoch {epoch}"),
            Moment::At(time) => time.fmt(f),
        }
    }
}

/// Moments that can all be restored.
pub struct Span {
    /// Their epochs.
    pub epochs: RangeInclusive<Epoch>,
    /// Their times, in milliseconds since 1970.
    pub times_ms: RangeInclusive<u64>,
    /// Why the backup lacks what came just before, if it has anything earlier.
    pub cause: Option<String>,
    /// Oldest first, and at least one.
    pub(crate) points: Vec<PointName>,
    /// A damaged chunk after its last epoch.
    pub(crate) damage: Option<anyhow::Error>,
    dating: Dating,
}

impl Span {
    /// Some lines that say what a backup with these spans has, and what it lacks.
    pub fn describe(spans: &[Span]) -> String {
        let mut lines = Vec::new();
        for (index, Span { epochs, times_ms, cause, .. }) in spans.iter().enumerate() {
            let [from, to] = [times_ms.start(), times_ms.end()].map(|&ms| shown(ms));
            if let (Some(before), Some(cause)) = (spans[..index].last(), cause) {
                let (next, since) = (before.epochs.end().next(), shown(*before.times_ms.end()));
                lines.push(match next < *epochs.start() {
                    true => format!(
                        "It lacks epochs {next} to {}, between {since} and {from}: {cause}.",
                        epochs.start().0 - 1
                    ),
                    false => format!("It began anew at epoch {}: {cause}.", epochs.start()),
                });
            }
            let (first, last) = (epochs.start(), epochs.end());
            lines.push(format!("It has epochs {first} to {last}, from {from} to {to}."));
        }
        lines.join("\n")
    }

    fn has(&self, moment: Moment) -> bool {
        match moment {
            Moment::Latest => true,
            Moment::Epoch(epoch) => self.epochs.contains(&epoch),
            Moment::At(time) => {
                u64::try_from(time.unix_millis()).is_ok_and(|ms| self.times_ms.contains(&ms))
            }
        }
    }
}

/// The way to one moment: a point, and the order log from there.
#[derive(Clone)]
pub struct Route {
    /// The moment's epoch.
    pub epoch: Epoch,
    /// That epoch's calendar time.
    pub time_ms: u64,
    /// The configuration that the ledger is in after it.
    pub configuration: u32,
    /// The epochs up to it.
    pub log: LogReader,
    /// Those from which it can be reached. The last is the nearest.
    points: Vec<PointName>,
}

impl Route {
    /// Whether the moment lies beyond its nearest point.
    pub fn needs_replay(&self) -> bool {
        self.points.last().is_some_and(|point| point.epoch < self.epoch)
    }

    /// The earliest checkpoint from which it can start. No replay makes the files of that one again.
    pub fn oldest_point(&self) -> Epoch {
        self.points[0].epoch
    }

    /// Gives up the nearest `count` points, or all but the oldest. `false` if there is no other.
    pub fn go_back(&mut self, count: usize) -> bool {
        let before = self.points.len();
        self.points.truncate(before.saturating_sub(count).max(1));
        self.points.len() < before
    }
}

impl Backup {
    /// The moments that it has, oldest first.
    pub async fn spans(&self) -> Result<Vec<Span>> {
        let mut spans = Vec::new();
        for points in self.points().await?.chunk_by(|a, b| a.stretch == b.stretch) {
            let (reach, damage) = self.end_of(points[0].stretch).await?;
            let cause = self.stretch(points[0].stretch).await.ok().and_then(|it| it.cause);
            let last = reach.cursor.epoch();
            let (within, beyond) = points.split_at(points.partition_point(|it| it.epoch <= last));
            spans.extend(within.first().map(|first| Span {
                epochs: first.epoch..=last,
                times_ms: first.time_ms..=reach.current_to_ms,
                cause,
                points: within.to_vec(),
                damage,
                dating: reach.cursor.dating,
            }));
            // A follower that catches up copies the newest checkpoint before the log that leads there.
            spans.extend(beyond.iter().map(|&point| Span {
                epochs: point.epoch..=point.epoch,
                times_ms: point.time_ms..=point.time_ms,
                cause: Some("the order log before that checkpoint has not been copied".into()),
                points: vec![point],
                damage: None,
                dating: Dating::default(),
            }));
        }
        Ok(spans)
    }

    pub(crate) fn has_no_moment(&self) -> String {
        let url = self.url();
        format!(
            "the backup {url} has no moment yet; let `backup follow` finish its first checkpoint"
        )
    }

    /// Finds a moment, or says which the backup has. Of two histories, the later one counts.
    pub async fn route_to(&self, moment: Moment) -> Result<Route> {
        let (mut spans, url) = (self.spans().await?, self.url());
        ensure!(!spans.is_empty(), self.has_no_moment());
        let Some(index) = spans.iter().rposition(|span| span.has(moment)) else {
            bail!("the backup {url} lacks {moment}.\n{}", Span::describe(&spans));
        };
        let Span { epochs, mut points, damage, dating, .. } = spans.swap_remove(index);
        let log = self.log(points[0].stretch);
        let epoch = match (moment, damage) {
            (Moment::Latest, Some(damage)) => {
                let last = epochs.end();
                return Err(damage.context(format!(
                    "the backup's last epochs cannot be read; to go without them, pass --epoch {last}"
                )));
            }
            (Moment::Latest, None) => *epochs.end(),
            (Moment::Epoch(epoch), _) => epoch,
            (Moment::At(time), _) => {
                let time_ms = time.unix_millis().cast_unsigned();
                let epoch = last_by(time_ms, (&points, *epochs.end()), &log).await?;
                let next = epoch.next();
                if !epochs.contains(&next) && time_ms > points[points.len() - 1].time_ms {
                    let (reach, _) = self.vouched_end_of(points[0].stretch).await?;
                    ensure!(
                        time_ms <= reach.current_to_ms,
                        "the backup {url} may lack events up to {time}, as its follower's clock was \
                         ahead of its store's. For all that it has, pass --epoch {epoch}"
                    );
                }
                if epochs.contains(&next)
                    && dating.has_doubts()
                    && dating.is_too_late(log.epoch(next, next).await?.time_ms)
                {
                    bail!(
                        "the backup {url} cannot tell which events had been answered by {time}, as \
                         the ledger's clock was ahead in epoch {next}. Name a moment with --epoch; \
                         each result has its epoch"
                    );
                }
                epoch
            }
        };
        points.retain(|point| point.epoch <= epoch);
        let nearest = *points.last().expect("a span begins at a point");
        if nearest.epoch == epoch {
            match self.point(nearest).await {
                // The restore meets that damage too, and replays from an earlier point.
                Err(error) if error.is::<Damage>() && points.len() > 1 => {}
                point => {
                    let configuration = point?.contents.manifest.configuration;
                    return Ok(Route {
                        epoch,
                        time_ms: nearest.time_ms,
                        configuration,
                        log,
                        points,
                    });
                }
            }
        }
        let chunk = log.chunk_with(epoch, epoch).await?;
        let (head, time_ms) = (&chunk.head, chunk.get(epoch).map_or(0, |it| it.time_ms));
        let is_last = head.after.epoch() == epoch;
        let configuration = if is_last { head.after.configuration } else { head.configuration };
        Ok(Route { epoch, time_ms, configuration, log, points })
    }

    /// Where the lanes stood at the end of a route, or of the chunk that holds that end.
    pub(crate) async fn checkpoint_near(&self, route: &Route) -> Result<Checkpoint> {
        Ok(match route.points.last().filter(|_| !route.needs_replay()) {
            Some(&name) => self.point(name).await?.contents.manifest.checkpoint,
            None => {
                route.log.chunk_with(route.epoch, route.epoch).await?.head.after.checkpoint.clone()
            }
        })
    }

    /// The point at which a route starts.
    pub async fn start_of(&self, route: &Route) -> Result<Point> {
        let name = *route.points.last().expect("a route has a point");
        let point = self.point(name).await?;
        // Only a chunk's bundle is sure to have the verdicts that a replay needs.
        let bundle = match route.needs_replay() {
            true => route.log.documents_of(route.epoch).await?,
            false => point.documents,
        };
        let documents = self.documents(bundle).await?;
        let mut contents = point.contents;
        self.read_indexes(&mut contents, &mut HashMap::new()).await?;
        let mut files = contents.files(&self.files).map_err(of_backup)?;
        let mut segments = self.store.segments_of(contents.manifest.segment_epochs()).await?;
        if segments.len() <= MOST_SEGMENTS_TRACED {
            segments = self.linked_segments(&contents.manifest).await.map_err(of_backup)?;
        }
        files.extend(segments);
        Ok(Point { contents, documents, files })
    }

    /// The segments that a point's catalogs link to, whether or not it has them.
    pub async fn linked_segments(&self, manifest: &Manifest) -> Result<Vec<DataFile>> {
        Ok(self.store.linked_segments(manifest, &mut Default::default()).await?)
    }
}

/// The last epoch up to `last` whose time is no later than `time_ms`. The first point's is not.
async fn last_by(
    time_ms: u64,
    (points, last): (&[PointName], Epoch),
    log: &LogReader,
) -> Result<Epoch> {
    let (earlier, later) = points.split_at(points.partition_point(|it| it.time_ms <= time_ms));
    let mut low = earlier.last().unwrap_or(&points[0]).epoch.0;
    let mut high = later.first().map_or(last.0, |point| point.epoch.0.saturating_sub(1));
    while low < high {
        let middle = Epoch(low + (high - low).div_ceil(2));
        match log.epoch(middle, middle).await?.time_ms <= time_ms {
            true => low = middle.0,
            false => high = middle.0 - 1,
        }
    }
    Ok(Epoch(low))
}
