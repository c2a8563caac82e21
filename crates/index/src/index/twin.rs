//! Preparing commits on another thread.
//!
//! A census or a large page takes milliseconds, and a guest's lookups must not wait for those. So where the
//! driver has a crew, an index has a *twin* on a keeper, which prepares all its commits and has all the state of
//! the cleaning. The two share their valid pages, so a commit makes no lookup cold.

use std::cell::OnceCell;
use std::future::pending;
use std::rc::Rc;

use stonework_catalog::{Catalogs, NodeCache};
use stonework_map::{Generation, Mark};
use stonework_segment::Segments;
use stonework_task::{Site, Station};

use super::Index;
use crate::backend::Servers;
use crate::copy::Haste;
use crate::tree::Tree;
use crate::{Changes, Cleaning, Prepared};

/// What a keeper has for the catalogs of all its volumes.
const NODE_CACHE_BYTES: usize = 4 << 20;

pub(super) struct Twin {
    segments: Segments,
    /// It is made by the first call, in this generation.
    station: OnceCell<Option<(Station<Index>, Generation)>>,
}

impl Index {
    pub(super) fn with_twin(self, segments: &Segments) -> Self {
        self.0.twin.get_or_init(|| Twin {
            segments: segments.clone(),
            station: OnceCell::new(),
        });
        self
    }

    /// Does work on the twin, or here if there is none. Like a commit, it may never end if the generation does.
    pub async fn aside<T, F>(&self, work: impl FnOnce(Self) -> F + Send + 'static) -> T
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
    {
        let Some(&(ref station, generation)) = self.station() else {
            return work(self.clone()).await;
        };
        let call = move |twin: &Self| {
            let own = twin.clone();
            (twin.0.session).during(generation, async move { work(own).await })
        };
        match station.call(call).await {
            Some(output) => output,
            None => pending().await,
        }
    }

    /// Has the twin [prepare](Self::prepare) a commit. Whoever calls this must never call that.
    pub async fn prepare_aside(
        &self,
        mark: Mark,
        changes: Changes,
        cleaning: Cleaning,
    ) -> Prepared {
        // The last commit's lines must be taken in before they are replaced.
        self.tree();
        // The twin is hurried only once.
        (self.0.haste).set(if cleaning.is_gentle {
            Haste::Gentle
        } else {
            Haste::Hasty
        });
        let prepare = move |twin: Self| async move {
            let prepared = twin.prepare(mark, changes, cleaning).await;
            (prepared, twin.0.pending.borrow().clone())
        };
        let (prepared, pending) = self.aside(prepare).await;
        self.0.pending.replace(pending);
        prepared
    }

    pub(super) fn tell_twin(&self, news: fn(&Self)) {
        if let Some((station, _)) = self.station() {
            drop(station.call(move |twin| {
                news(twin);
                std::future::ready(())
            }));
        }
    }

    fn station(&self) -> Option<&(Station<Self>, Generation)> {
        let twin = self.0.twin.get()?;
        let settle = || {
            let (tree, branch, limits) = (self.tree(), twin.segments.branch(), self.0.limits);
            let (cache, lineage, commit) = (tree.cache.clone(), tree.lineage, tree.view().commit);
            let make = move |site: &Site| {
                let session = site.session();
                let nodes = site.of_thread(|| NodeCache::new(NODE_CACHE_BYTES));
                let servers = Rc::new(Servers {
                    segments: branch.open(site),
                    catalogs: Catalogs::new(session, &nodes),
                });
                let context = session.context().clone();
                let mut tree = Tree::new(context, servers, cache, session.volume(), None);
                if tree.view().commit == commit {
                    tree.lineage = lineage;
                }
                Self::of_tree(session, tree, limits)
            };
            let session = &self.0.session;
            Some((session.station(make)?, session.volume().generation))
        };
        twin.station.get_or_init(settle).as_ref()
    }
}
