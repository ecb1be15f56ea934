//! The scheduler: one clock, the threads that can run, and an agenda of what happens later.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::descriptors::{Descriptors, ObjectId};
use crate::disk::Disks;
use crate::network::Network;
use crate::statics::Statics;
use crate::thread::{self, Body, Thread};
use crate::{Machine, MachineId, ProcessId, Weather, raw_calls};

pub type ThreadId = usize;

/// What threads wait on: an address, a descriptor's object, or one of the two below.
pub type WaitKey = usize;
pub const NOTHING: WaitKey = usize::MAX;
pub const TERMINATION: WaitKey = usize::MAX - 1;

/// What a thread's turn costs, so that threads which keep each other busy still see time pass.
const TURN: Duration = Duration::from_nanos(200);
const LONGEST_DELAY: Duration = Duration::from_millis(1_500);

/// It is set before the statics are first copied, and so is the same in every process.
static mut KERNEL: *mut Kernel = std::ptr::null_mut();

pub struct Kernel {
    pub now: Duration,
    pub digest: u64,
    pub weather: Weather,
    pub random: Xoshiro256PlusPlus,
    pub machines: Vec<Machine>,
    pub processes: Vec<Process>,
    pub threads: Vec<Thread>,
    /// The running thread. There is none while the scheduler itself runs.
    pub current: Option<ThreadId>,
    pub spare_bodies: Vec<Body>,
    pub descriptors: Descriptors,
    pub network: Network,
    pub disks: Disks,
    ready: Vec<ThreadId>,
    agenda: BTreeMap<Appointment, Event>,
    appointments_made: u64,
    statics: Statics,
}

/// A place in the agenda: a time, and then the order of arrival.
pub type Appointment = (Duration, u64);

pub enum Event {
    /// A thread's wait is over.
    Run(ThreadId),
    /// A connection's oldest packet is due.
    Deliver(ObjectId),
}

#[derive(Default)]
pub struct Process {
    pub machine: MachineId,
    pub is_asked_to_end: bool,
    pub has_ended: bool,
    /// The destructor of each `pthread_key_t`.
    pub keys: Vec<Option<thread::Destructor>>,
    is_paused: bool,
    /// The threads that became ready during a pause.
    overdue: Vec<ThreadId>,
    waiting: BTreeMap<WaitKey, VecDeque<ThreadId>>,
}

/// The reference must not be held across a wait.
pub fn kernel() -> &'static mut Kernel {
    // SAFETY: there is one real thread, and no method of `Kernel` waits or calls back into it.
    unsafe { KERNEL.as_mut().expect("this is only called inside a simulation") }
}

/// Whether a simulated thread is running. Otherwise calls go to the real system.
pub fn is_simulating() -> bool {
    // SAFETY: as in `kernel`.
    unsafe { !KERNEL.is_null() && (*KERNEL).current.is_some() }
}

/// Runs threads until one of them ends the real process.
pub fn run_threads() -> ! {
    loop {
        let id = kernel().next_thread();
        if thread::resume(id) {
            kernel().end_thread(id);
        }
    }
}

/// Waits until another thread wakes `key`, and says whether that came before the timeout.
pub fn park(key: WaitKey, timeout: Option<Duration>) -> bool {
    let id = kernel().begin_wait(key, timeout);
    thread::suspend(id);
    kernel().threads[id].was_woken
}

pub fn sleep(span: Duration) {
    park(NOTHING, Some(span));
}

/// Wakes up to `count` of this process's threads. The caller may then lose its core for a moment.
pub fn unpark(key: WaitKey, count: usize) -> usize {
    let process = kernel().own_thread().process;
    let woken = kernel().wake(process, key, count);
    if woken > 0
        && let Some(delay) = kernel().hold_up(process)
    {
        sleep(delay);
    }
    woken
}

impl Kernel {
    pub fn boot(seed: u64, machines: usize) {
        let kernel = Box::leak(Box::new(Kernel {
            now: Duration::ZERO,
            digest: 0,
            weather: Weather { window_bytes: 1 << 20, ..Weather::default() },
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            machines: vec![Machine::default(); machines],
            processes: Vec::new(),
            threads: Vec::new(),
            current: None,
            spare_bodies: Vec::new(),
            descriptors: Descriptors::default(),
            network: Network::default(),
            disks: Disks::default(),
            ready: Vec::new(),
            agenda: BTreeMap::new(),
            appointments_made: 0,
            statics: Statics::default(),
        }));
        thread::prepare();
        raw_calls::catch();
        // SAFETY: there is no other thread.
        unsafe { KERNEL = kernel };
        kernel.statics.find();
    }

    pub fn own_thread(&mut self) -> &mut Thread {
        &mut self.threads[self.current.expect("a simulated thread is running")]
    }

    pub fn own_process(&mut self) -> &mut Process {
        let process = self.own_thread().process;
        &mut self.processes[process.0]
    }

    pub fn own_machine(&mut self) -> Machine {
        let machine = self.own_process().machine;
        self.machines[machine]
    }

    pub fn start_process(&mut self, machine: MachineId, main: Box<dyn FnOnce()>) -> ProcessId {
        let process = ProcessId(self.processes.len());
        self.processes.push(Process { machine, ..Process::default() });
        let id = self.start_thread(process, main);
        self.threads[id].is_main = true;
        process
    }

    pub fn start_thread(&mut self, process: ProcessId, main: Box<dyn FnOnce()>) -> ThreadId {
        let body = self.spare_bodies.pop().unwrap_or_else(Body::new);
        self.statics.reset_thread_locals(body.control_block);
        self.threads.push(Thread::new(process, body, main));
        self.make_ready(self.threads.len() - 1);
        self.threads.len() - 1
    }

    fn end_thread(&mut self, id: ThreadId) {
        let Thread { process, is_main, handle, .. } = self.threads[id];
        if is_main {
            return self.end_process(process);
        }
        self.threads[id].has_ended = true;
        self.wake(process, handle, usize::MAX);
        self.release_if_done(id);
    }

    /// A thread's handle is the address of its body, so that is kept until nobody can join it.
    pub fn release_if_done(&mut self, id: ThreadId) {
        if self.threads[id].has_ended && self.threads[id].is_detached {
            self.spare_bodies.extend(self.threads[id].take_body());
        }
    }

    /// No destructor runs, so the process's memory stays allocated.
    pub fn end_process(&mut self, process: ProcessId) {
        if std::mem::replace(&mut self.processes[process.0].has_ended, true) {
            return;
        }
        for thread in self.threads.iter_mut().filter(|thread| thread.process == process) {
            thread.appointment.take().and_then(|it| self.agenda.remove(&it));
            self.spare_bodies.extend(thread.take_body());
        }
        self.ready.retain(|&id| self.threads[id].process != process);
        self.processes[process.0].waiting.clear();
        self.processes[process.0].overdue.clear();
        self.statics.forget(process);
        self.close_all(process);
        self.disks.unlock_all(process);
    }

    pub fn set_paused(&mut self, process: ProcessId, is_paused: bool) {
        self.processes[process.0].is_paused = is_paused;
        self.ready.append(&mut self.processes[process.0].overdue);
    }

    pub fn schedule(&mut self, at: Duration, event: Event) -> Appointment {
        self.appointments_made += 1;
        self.agenda.insert((at, self.appointments_made), event);
        (at, self.appointments_made)
    }

    pub fn cancel(&mut self, appointment: Appointment) {
        self.agenda.remove(&appointment);
    }

    fn begin_wait(&mut self, key: WaitKey, timeout: Option<Duration>) -> ThreadId {
        let id = self.current.expect("only a simulated thread can wait");
        if key != NOTHING {
            self.own_process().waiting.entry(key).or_default().push_back(id);
        }
        let at = timeout.map(|timeout| self.now.saturating_add(timeout));
        let appointment = at.map(|at| self.schedule(at, Event::Run(id)));
        let thread = &mut self.threads[id];
        (thread.waits_on, thread.appointment, thread.was_woken) = (key, appointment, false);
        id
    }

    pub fn wake(&mut self, process: ProcessId, key: WaitKey, count: usize) -> usize {
        for woken in 0..count {
            let waiting = self.processes[process.0].waiting.get(&key);
            let Some(&id) = waiting.and_then(VecDeque::front) else { return woken };
            self.end_wait(id);
            self.threads[id].was_woken = true;
            self.make_ready(id);
        }
        count
    }

    fn end_wait(&mut self, id: ThreadId) {
        let thread = &mut self.threads[id];
        thread.appointment.take().and_then(|it| self.agenda.remove(&it));
        let key = std::mem::replace(&mut thread.waits_on, NOTHING);
        let waiting = &mut self.processes[thread.process.0].waiting;
        if let Some(queue) = waiting.get_mut(&key) {
            queue.retain(|&other| other != id);
            if queue.is_empty() {
                waiting.remove(&key);
            }
        }
    }

    fn make_ready(&mut self, id: ThreadId) {
        match self.hold_up(self.threads[id].process) {
            Some(delay) => {
                self.threads[id].appointment = Some(self.schedule(self.now + delay, Event::Run(id)))
            }
            None => self.ready.push(id),
        }
    }

    /// How long a thread waits for a core, if it does. Process 0 is the observer, and never does.
    fn hold_up(&mut self, process: ProcessId) -> Option<Duration> {
        let is_held_up = process.0 > 0 && self.happens(self.weather.held_up_ppm);
        is_held_up.then(|| self.delay(self.weather.scheduling))
    }

    pub fn happens(&mut self, ppm: u32) -> bool {
        ppm > 0 && self.random.random_range(0..1_000_000) < ppm
    }

    /// How long something takes that usually takes up to `usual`.
    pub fn delay(&mut self, usual: Duration) -> Duration {
        let longest = match self.happens(self.weather.late_ppm) {
            true => LONGEST_DELAY / (1 << self.random.random_range(0..10)),
            false => usual,
        };
        let nanos = longest.as_nanos() as u64;
        Duration::from_nanos(self.random.random_range(nanos / 8..=nanos))
    }

    pub fn add_to_digest(&mut self, bytes: &[u8]) {
        self.digest = xxh3_64_with_seed(bytes, self.digest);
    }

    /// Lets time pass until a thread can run, picks one, and puts its process's statics in place.
    fn next_thread(&mut self) -> ThreadId {
        loop {
            while let Some(first) = self.agenda.first_entry()
                && (self.ready.is_empty() || first.key().0 <= self.now)
            {
                self.now = self.now.max(first.key().0);
                match first.remove() {
                    Event::Deliver(stream) => self.deliver(stream),
                    Event::Run(id) => {
                        self.end_wait(id);
                        self.ready.push(id);
                    }
                }
            }
            let id = self.pick();
            let process = self.threads[id].process;
            if self.processes[process.0].is_paused {
                self.processes[process.0].overdue.push(id);
                continue;
            }
            self.now += TURN;
            self.add_to_digest(&(self.now.as_nanos() << 32 | id as u128).to_le_bytes());
            self.statics.switch_to(process);
            return id;
        }
    }

    /// Changing processes is costly, and their order within one instant shows nowhere. So the last
    /// process goes on while it has a thread that is ready.
    fn pick(&mut self) -> ThreadId {
        assert!(!self.ready.is_empty(), "every thread waits for ever");
        let (count, last) = (self.ready.len(), self.statics.loaded());
        let first = self.random.random_range(0..count);
        let mut places = (first..count).chain(0..first);
        let same = places.find(|&place| Some(self.threads[self.ready[place]].process) == last);
        self.ready.swap_remove(same.unwrap_or(first))
    }
}
