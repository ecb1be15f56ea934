//! Simulated file descriptors, and edge-triggered `epoll` over them.

use std::ffi::c_int;
use std::time::Duration;

use libc::{EAGAIN, EBADF, EINVAL, EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, epoll_event};

use crate::ProcessId;
use crate::calls::Outcome;
use crate::kernel::{Kernel, kernel, park};
use crate::network::Socket;

/// Real descriptors are all lower. Simulated ones are never used twice.
pub const FIRST_DESCRIPTOR: c_int = 1 << 24;

/// It is also what an `epoll`'s threads wait on, as it is lower than any address.
pub type ObjectId = usize;

#[derive(Default)]
pub struct Descriptors {
    open: Vec<Option<ObjectId>>,
    pub objects: Vec<Object>,
}

pub struct Object {
    pub process: ProcessId,
    pub kind: Kind,
    descriptors: u32,
    /// Each `epoll` that watches it, and what for.
    watchers: Vec<(ObjectId, epoll_event)>,
}

pub enum Kind {
    /// It holds the objects that have changed since they were last reported.
    Epoll(Vec<ObjectId>),
    Counter(u64),
    Socket(Box<Socket>),
}

impl Descriptors {
    pub fn find(&self, descriptor: c_int) -> Option<ObjectId> {
        *self.open.get(usize::try_from(descriptor - FIRST_DESCRIPTOR).ok()?)?
    }

    pub fn add(&mut self, process: ProcessId, kind: Kind) -> ObjectId {
        self.objects.push(Object { process, kind, descriptors: 0, watchers: Vec::new() });
        self.objects.len() - 1
    }
}

pub fn wait_for_events(id: ObjectId, out: &mut [epoll_event], timeout: Option<Duration>) -> usize {
    let end = timeout.map(|timeout| kernel().now + timeout);
    loop {
        let (count, now) = (kernel().take_events(id, out), kernel().now);
        if count > 0 || end.is_some_and(|end| end <= now) {
            return count;
        }
        park(id, end.map(|end| end - now));
    }
}

impl Kernel {
    pub fn open(&mut self, kind: Kind) -> usize {
        let process = self.own_thread().process;
        let id = self.descriptors.add(process, kind);
        self.duplicate(id)
    }

    pub fn new_epoll(&mut self) -> usize {
        self.open(Kind::Epoll(Vec::new()))
    }

    pub fn new_counter(&mut self) -> usize {
        self.open(Kind::Counter(0))
    }

    pub fn duplicate(&mut self, id: ObjectId) -> usize {
        self.descriptors.objects[id].descriptors += 1;
        self.descriptors.open.push(Some(id));
        FIRST_DESCRIPTOR as usize + self.descriptors.open.len() - 1
    }

    pub fn close(&mut self, descriptor: c_int) -> Outcome {
        let place = &mut self.descriptors.open[(descriptor - FIRST_DESCRIPTOR) as usize];
        let id = place.take().ok_or(EBADF)?;
        let object = &mut self.descriptors.objects[id];
        object.descriptors -= 1;
        if object.descriptors == 0 {
            object.watchers.clear();
            if let Kind::Socket(_) = object.kind {
                self.close_socket(id);
            }
        }
        Ok(0)
    }

    pub fn close_all(&mut self, process: ProcessId) {
        for place in 0..self.descriptors.open.len() {
            let Descriptors { open, objects } = &self.descriptors;
            if open[place].is_some_and(|id| objects[id].process == process) {
                let _ = self.close(FIRST_DESCRIPTOR + place as c_int);
            }
        }
    }

    pub fn read(&mut self, id: ObjectId, out: &mut [u8], peeks: bool) -> Outcome {
        match &mut self.descriptors.objects[id].kind {
            Kind::Socket(_) => self.receive(id, out, peeks),
            Kind::Counter(0) => Err(EAGAIN),
            Kind::Counter(count) => {
                out[..8].copy_from_slice(&std::mem::take(count).to_ne_bytes());
                Ok(8)
            }
            Kind::Epoll(_) => Err(EINVAL),
        }
    }

    pub fn write(&mut self, id: ObjectId, slices: &[&[u8]]) -> Outcome {
        match &mut self.descriptors.objects[id].kind {
            Kind::Socket(_) => self.send(id, slices),
            Kind::Counter(count) => {
                *count += u64::from_ne_bytes(*slices[0].first_chunk().ok_or(EINVAL)?);
                self.announce(id);
                Ok(8)
            }
            Kind::Epoll(_) => Err(EINVAL),
        }
    }

    /// Has an `epoll` watch a descriptor for these events, or for none.
    pub fn watch(
        &mut self,
        epoll: ObjectId,
        watched: c_int,
        event: Option<epoll_event>,
    ) -> Outcome {
        let id = self.descriptors.find(watched).ok_or(EBADF)?;
        let watchers = &mut self.descriptors.objects[id].watchers;
        watchers.retain(|(other, _)| *other != epoll);
        watchers.extend(event.map(|event| (epoll, event)));
        self.announce(id);
        Ok(0)
    }

    /// Tells those who watch an object that it has changed.
    pub fn announce(&mut self, id: ObjectId) {
        for place in 0..self.descriptors.objects[id].watchers.len() {
            let (epoll, _) = self.descriptors.objects[id].watchers[place];
            let Object { process, kind, .. } = &mut self.descriptors.objects[epoll];
            if let Kind::Epoll(changed) = kind
                && !changed.contains(&id)
            {
                changed.push(id);
                let process = *process;
                self.wake(process, epoll, 1);
            }
        }
    }

    fn take_events(&mut self, epoll: ObjectId, out: &mut [epoll_event]) -> usize {
        let mut count = 0;
        while count < out.len()
            && let Kind::Epoll(changed) = &mut self.descriptors.objects[epoll].kind
            && !changed.is_empty()
        {
            let id = changed.remove(0);
            let ready = match self.descriptors.objects[id].kind {
                Kind::Socket(_) => self.readiness(id),
                Kind::Counter(1..) => EPOLLIN | EPOLLOUT,
                _ => EPOLLOUT,
            };
            let watchers = &self.descriptors.objects[id].watchers;
            let Some(&(_, wanted)) = watchers.iter().find(|it| it.0 == epoll) else { continue };
            let events = ready as u32 & (wanted.events | (EPOLLERR | EPOLLHUP) as u32);
            out[count] = epoll_event { events, ..wanted };
            count += usize::from(events != 0);
        }
        count
    }
}
