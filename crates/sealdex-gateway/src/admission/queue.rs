//! The queues of all classes, with one entry for each user (`journal/decisions/resources/overload.md`).
//!
//! The next request is that of the user with the fewest running, and then with the least recent
//! usage. A user may hold only as many slots as remain free, so some are left for a newcomer.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use sealdex_client::{LargeSearchLimit, MemoryAccount, MemoryBudget};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::class::{CLASS_COUNT, ClassLimits, RequestClass};
use super::limit::AdaptiveLimit;
use crate::error::{ApiError, ErrorCode};
use crate::limits::{
    self, BURST_QUEUE_TIMEOUT, MIN_OVERLOAD_QUEUE_LENGTH, OVERLOAD_QUEUE_TIMEOUT,
    USAGE_DECAY_PERIOD, WAITING_PER_RUNNING_REQUEST,
};

pub(super) struct Queues {
    users: HashMap<Arc<str>, UserEntry>,
    classes: [ClassQueue; CLASS_COUNT],
    memory_budget: MemoryBudget,
    start_time: Instant,
    ticket_count: u64,
    latest_name: Option<Arc<str>>,
    /// When two consecutive requests last had different users.
    pub user_change_time: Option<Instant>,
    /// Whether searches wait for other gateways.
    pub is_partitioned: Box<dyn Fn() -> bool + Send>,
}

pub(super) struct UserResources {
    pub name: Arc<str>,
    pub memory: MemoryAccount,
    /// For when the user is alone, and for when others are active.
    pub large_search_limits: [Arc<LargeSearchLimit>; 2],
}

struct UserEntry {
    resources: Arc<UserResources>,
    request_time: Instant,
    shares: [Share; CLASS_COUNT],
}

/// One user's requests of one class.
#[derive(Default)]
struct Share {
    running_count: usize,
    /// The arrival time and the wake-up channel of each waiting ticket.
    waiters: BTreeMap<u64, (Instant, oneshot::Sender<()>)>,
    /// The logarithm of the user's running time, in which later use weighs exponentially more.
    usage: f64,
}

/// The running count, the usage and the name of a user. The least is served first.
type Priority = (usize, u64, Arc<str>);

struct ClassQueue {
    limit: AdaptiveLimit,
    admitted_count: usize,
    running_count: usize,
    waiting_users: BTreeSet<Priority>,
    /// The same users by their usage and name. The greatest is shed first.
    waiting_usages: BTreeSet<(u64, Arc<str>)>,
    /// Tickets that were shed, until their owners remove them.
    shed_tickets: HashSet<u64>,
    /// Since when `waiting_users` has not been empty.
    busy_since: Instant,
}

/// The turn of a ticket that has to wait.
pub(super) struct Turn {
    /// Fails if the ticket is shed.
    pub receiver: oneshot::Receiver<()>,
    /// A burst or a change of leader fills a queue briefly, and those requests should wait. A queue
    /// that does not drain means overload, and waiting longer would only add latency.
    pub shedding_time: Instant,
}

impl Share {
    fn get_priority(&self, name: &Arc<str>) -> Option<Priority> {
        // The bits of non-negative floats have the same order.
        (!self.waiters.is_empty()).then(|| (self.running_count, self.usage.to_bits(), name.clone()))
    }
}

impl ClassQueue {
    fn has_slot(&self, user_running_count: usize) -> bool {
        user_running_count + self.running_count < 2 * self.limit.get_current()
    }
}

impl Queues {
    pub fn new(limits: [ClassLimits; CLASS_COUNT], memory_budget: MemoryBudget) -> Self {
        let start_time = Instant::now();
        let classes = limits.map(|class| ClassQueue {
            limit: AdaptiveLimit::new(class),
            admitted_count: 0,
            running_count: 0,
            waiting_users: BTreeSet::new(),
            waiting_usages: BTreeSet::new(),
            shed_tickets: HashSet::new(),
            busy_since: start_time,
        });
        Self {
            users: HashMap::new(),
            classes,
            memory_budget,
            start_time,
            ticket_count: 0,
            latest_name: None,
            user_change_time: None,
            is_partitioned: Box::new(|| false),
        }
    }

    /// Returns the resources of the user `name`, which keep its entry alive.
    pub fn register_user(&mut self, name: &str) -> Arc<UserResources> {
        let now = Instant::now();
        let resources = match self.users.get_mut(name) {
            Some(entry) => {
                entry.request_time = now;
                entry.resources.clone()
            }
            None => self.insert_user(name, now),
        };
        if self.latest_name.as_deref() != Some(name) {
            self.user_change_time = self.latest_name.replace(resources.name.clone()).map(|_| now);
        }
        resources
    }

    fn insert_user(&mut self, name: &str, now: Instant) -> Arc<UserResources> {
        if self.users.len() == self.users.capacity() {
            self.users.retain(|_, entry| {
                Arc::strong_count(&entry.resources) > 1
                    || now < entry.request_time + 4 * USAGE_DECAY_PERIOD
            });
            self.users.reserve(self.users.len() / 4);
        }
        let resources = Arc::new(UserResources {
            name: name.into(),
            memory: self.memory_budget.get_account(name),
            large_search_limits: [
                limits::MAX_LARGE_SEARCHES_OF_LONE_USER,
                limits::MAX_LARGE_SEARCHES_PER_USER,
            ]
            .map(|count| Arc::new(LargeSearchLimit::new(count))),
        });
        let entry = UserEntry {
            resources: resources.clone(),
            request_time: now,
            shares: Default::default(),
        };
        self.users.insert(resources.name.clone(), entry);
        resources
    }

    /// Returns a ticket for [`Self::remove_ticket`], and its turn unless it may run at once.
    pub fn insert_ticket(
        &mut self,
        name: &Arc<str>,
        class: RequestClass,
    ) -> Result<(u64, Option<Turn>), ApiError> {
        self.ticket_count += 1;
        let ticket = self.ticket_count;
        if class.is_shed_under_overload() {
            self.shed_waiters(class);
        }
        self.update_share(name, class, |queue, share| {
            let ClassLimits { name, max_admitted, .. } = queue.limit.class;
            let count = share.running_count + share.waiters.len();
            if count + queue.admitted_count >= 2 * max_admitted {
                let message = format!(
                    "this user is at its share of {count} concurrent {name} on this gateway"
                );
                return Err(ApiError::new(ErrorCode::Overloaded, message));
            }
            queue.admitted_count += 1;
            if queue.has_slot(share.running_count) {
                queue.running_count += 1;
                share.running_count += 1;
                return Ok((ticket, None));
            }
            let now = Instant::now();
            if queue.admitted_count == queue.running_count + 1 {
                queue.busy_since = now;
            }
            let (sender, receiver) = oneshot::channel();
            share.waiters.insert(ticket, (now, sender));
            let shedding_time =
                (queue.busy_since + BURST_QUEUE_TIMEOUT).max(now + OVERLOAD_QUEUE_TIMEOUT);
            Ok((ticket, Some(Turn { receiver, shedding_time })))
        })
    }

    /// Removes a waiting or running `ticket`. `latency` is how long it ran, if that is its full cost.
    pub fn remove_ticket(
        &mut self,
        name: &Arc<str>,
        class: RequestClass,
        ticket: u64,
        latency: Option<Duration>,
    ) {
        let weight = self.start_time.elapsed().div_duration_f64(USAGE_DECAY_PERIOD);
        let is_partitioned = (self.is_partitioned)();
        self.update_share(name, class, |queue, share| {
            if queue.shed_tickets.remove(&ticket) {
                return;
            }
            queue.admitted_count -= 1;
            if share.waiters.remove(&ticket).is_some() {
                return;
            }
            if let Some(latency) = latency {
                queue.limit.record_latency(latency, queue.running_count, is_partitioned);
                let cost = weight + (latency.as_micros() as f64).ln_1p();
                share.usage = share.usage.max(cost) + (-(share.usage - cost).abs()).exp().ln_1p();
            }
            queue.running_count -= 1;
            share.running_count -= 1;
        });
        self.start_waiters(class);
    }

    /// Shortens a queue that does not drain. A request that waited for its timeout instead would
    /// occupy one of its client's connections, and the others would queue in the client.
    fn shed_waiters(&mut self, class: RequestClass) {
        while let queue = &self.classes[class as usize]
            && queue.admitted_count - queue.running_count
                >= MIN_OVERLOAD_QUEUE_LENGTH.max(WAITING_PER_RUNNING_REQUEST * queue.running_count)
            && queue.busy_since.elapsed() > BURST_QUEUE_TIMEOUT
            && let Some((_, name)) = queue.waiting_usages.last().cloned()
        {
            self.update_share(&name, class, |queue, share| {
                let (ticket, _) = share.waiters.pop_first().expect("a waiting user has a waiter");
                queue.shed_tickets.insert(ticket);
                queue.admitted_count -= 1;
            });
        }
    }

    fn start_waiters(&mut self, class: RequestClass) {
        while let Some((running_count, _, name)) =
            self.classes[class as usize].waiting_users.first().cloned()
            && self.classes[class as usize].has_slot(running_count)
        {
            self.update_share(&name, class, |queue, share| {
                // Behind a long queue, the newest request is the likeliest to be still awaited.
                let is_long = (share.waiters.values().next()).is_some_and(|(arrival_time, _)| {
                    arrival_time.elapsed() > OVERLOAD_QUEUE_TIMEOUT
                });
                let waiter =
                    if is_long { share.waiters.pop_last() } else { share.waiters.pop_first() };
                let (_, (_, sender)) = waiter.expect("a user with a priority has a waiter");
                _ = sender.send(());
                queue.running_count += 1;
                share.running_count += 1;
            });
        }
    }

    /// Calls `update`, and keeps the user's priority current.
    fn update_share<T>(
        &mut self,
        name: &Arc<str>,
        class: RequestClass,
        update: impl FnOnce(&mut ClassQueue, &mut Share) -> T,
    ) -> T {
        let queue = &mut self.classes[class as usize];
        let entry = self.users.get_mut(name).expect("a user with a ticket holds its resources");
        let share = &mut entry.shares[class as usize];
        if let Some(priority) = share.get_priority(name) {
            queue.waiting_users.remove(&priority);
            queue.waiting_usages.remove(&(priority.1, priority.2));
        }
        let output = update(queue, share);
        if let Some(priority) = share.get_priority(name) {
            queue.waiting_usages.insert((priority.1, name.clone()));
            queue.waiting_users.insert(priority);
        }
        output
    }

    pub fn get_class_name(&self, class: RequestClass) -> &'static str {
        self.classes[class as usize].limit.class.name
    }
}
