//! The C library's threads, locks and keys. Rust's own locks are built on futexes, and RocksDB's on
//! these. Each lock keeps its state in the object's first words, where zeroes mean free.

use std::ffi::{c_int, c_uint, c_void};
use std::ptr::null_mut;
use std::time::Duration;

use libc::{EBUSY, ENOSYS, ETIMEDOUT, pthread_t, timespec};

use crate::calls::time_until;
use crate::kernel::{ThreadId, is_simulating, kernel, park, unpark};
use crate::thread::Destructor;

/// The start of glibc's `pthread_mutex_t`, whose initialisers set `kind`.
#[repr(C)]
struct Mutex {
    depth: u32,
    _unused: u32,
    owner: pthread_t,
    kind: c_int,
}

const WRITER: i32 = -1;
/// The bit in the eleventh word of a `pthread_cond_t` by which glibc notes a monotonic clock.
const MONOTONIC: u32 = 2;

fn wake_all<T>(object: *mut T) {
    if is_simulating() {
        unpark(object.addr(), usize::MAX);
    }
}

fn until<T>(object: *mut T, mut is_acquired: impl FnMut() -> bool) -> c_int {
    while !is_acquired() {
        park(object.addr(), None);
    }
    0
}

fn thread_of(handle: pthread_t) -> ThreadId {
    let found = kernel().threads.iter().rposition(|thread| thread.handle == handle as usize);
    found.expect("the handle is a thread's")
}

unsafe fn wait(condition: *mut c_void, mutex: *mut Mutex, timeout: Option<Duration>) -> c_int {
    // SAFETY: the caller holds the mutex. Unlike `pthread_mutex_unlock`, this lets no other thread
    // run before the wait has begun.
    unsafe {
        (*mutex).depth = 0;
        let process = kernel().own_thread().process;
        kernel().wake(process, mutex.addr(), usize::MAX);
        let was_woken = park(condition.addr(), timeout);
        pthread_mutex_lock(mutex);
        if was_woken { 0 } else { ETIMEDOUT }
    }
}

/// Defines functions of the C library. Their callers vouch for the pointers, as POSIX says.
macro_rules! replace {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty $body:block)*) => {$(
        #[unsafe(no_mangle)]
        #[allow(unused_unsafe)]
        unsafe extern "C-unwind" fn $name($($argument: $type),*) -> $result {
            unsafe { $body }
        }
    )*};
}

replace! {
    fn pthread_create(
        handle: *mut pthread_t,
        _attributes: *const c_void,
        main: extern "C" fn(*mut c_void) -> *mut c_void,
        argument: *mut c_void
    ) -> c_int {
        if !is_simulating() {
            return ENOSYS;
        }
        let process = kernel().own_thread().process;
        let id = kernel().start_thread(process, Box::new(move || _ = main(argument)));
        *handle = kernel().threads[id].handle as pthread_t;
        0
    }

    fn pthread_join(handle: pthread_t, _result: *mut *mut c_void) -> c_int {
        let id = thread_of(handle);
        until(handle as *mut u8, || kernel().threads[id].has_ended);
        pthread_detach(handle)
    }

    fn pthread_detach(handle: pthread_t) -> c_int {
        let id = thread_of(handle);
        kernel().threads[id].is_detached = true;
        kernel().release_if_done(id);
        0
    }

    fn pthread_setname_np(_handle: pthread_t, _name: *const u8) -> c_int {
        0
    }

    // Failing here keeps Rust from watching for stack overflows, with a map that processes would share.
    fn pthread_getattr_np(_handle: pthread_t, _attributes: *mut c_void) -> c_int {
        ENOSYS
    }

    // Outside a simulation there is only the main thread, whose destructors need not run.
    fn __cxa_thread_atexit_impl(destructor: Destructor, value: *mut c_void, _of: *mut u8) -> c_int {
        if is_simulating() {
            kernel().own_thread().at_exit.push((destructor, value));
        }
        0
    }

    fn pthread_key_create(key: *mut c_uint, destructor: Option<Destructor>) -> c_int {
        *key = c_uint::MAX;
        if is_simulating() {
            *key = kernel().own_process().keys.len() as c_uint;
            kernel().own_process().keys.push(destructor);
        }
        0
    }

    fn pthread_key_delete(key: c_uint) -> c_int {
        if is_simulating() && let Some(key) = kernel().own_process().keys.get_mut(key as usize) {
            *key = None;
        }
        0
    }

    fn pthread_getspecific(key: c_uint) -> *mut c_void {
        let value = || kernel().own_thread().values.get(key as usize).copied();
        is_simulating().then(value).flatten().unwrap_or(null_mut())
    }

    fn pthread_setspecific(key: c_uint, value: *mut c_void) -> c_int {
        if is_simulating() && key != c_uint::MAX {
            let values = &mut kernel().own_thread().values;
            values.resize(values.len().max(key as usize + 1), null_mut());
            values[key as usize] = value;
        }
        0
    }

    fn pthread_once(state: *mut u32, work: extern "C-unwind" fn()) -> c_int {
        until(state, || *state != 1);
        if *state == 0 {
            *state = 1;
            work();
            *state = 2;
            wake_all(state);
        }
        0
    }

    fn pthread_mutex_trylock(mutex: *mut Mutex) -> c_int {
        let (Mutex { depth, owner, kind, .. }, own) = (&mut *mutex, libc::pthread_self());
        if *depth > 0 && (*owner != own || *kind & 3 != libc::PTHREAD_MUTEX_RECURSIVE) {
            return EBUSY;
        }
        (*depth, *owner) = (*depth + 1, own);
        0
    }

    fn pthread_mutex_lock(mutex: *mut Mutex) -> c_int {
        until(mutex, || pthread_mutex_trylock(mutex) == 0)
    }

    fn pthread_mutex_unlock(mutex: *mut Mutex) -> c_int {
        (*mutex).depth -= 1;
        wake_all(mutex);
        0
    }

    fn pthread_mutex_destroy(_mutex: *mut Mutex) -> c_int {
        0
    }

    fn pthread_cond_wait(condition: *mut c_void, mutex: *mut Mutex) -> c_int {
        wait(condition, mutex, None)
    }

    fn pthread_cond_timedwait(condition: *mut c_void, mutex: *mut Mutex, end: &timespec) -> c_int {
        let is_monotonic = *condition.cast::<u32>().add(10) & MONOTONIC != 0;
        let clock = if is_monotonic { libc::CLOCK_MONOTONIC } else { libc::CLOCK_REALTIME };
        pthread_cond_clockwait(condition, mutex, clock, end)
    }

    fn pthread_cond_clockwait(
        condition: *mut c_void,
        mutex: *mut Mutex,
        clock: c_int,
        end: &timespec
    ) -> c_int {
        wait(condition, mutex, Some(time_until(clock, end)))
    }

    fn pthread_cond_signal(condition: *mut c_void) -> c_int {
        if is_simulating() {
            unpark(condition.addr(), 1);
        }
        0
    }

    fn pthread_cond_broadcast(condition: *mut c_void) -> c_int {
        wake_all(condition);
        0
    }

    fn pthread_rwlock_tryrdlock(readers: *mut i32) -> c_int {
        if *readers == WRITER {
            return EBUSY;
        }
        *readers += 1;
        0
    }

    fn pthread_rwlock_trywrlock(readers: *mut i32) -> c_int {
        if *readers != 0 {
            return EBUSY;
        }
        *readers = WRITER;
        0
    }

    fn pthread_rwlock_rdlock(readers: *mut i32) -> c_int {
        until(readers, || pthread_rwlock_tryrdlock(readers) == 0)
    }

    fn pthread_rwlock_wrlock(readers: *mut i32) -> c_int {
        until(readers, || pthread_rwlock_trywrlock(readers) == 0)
    }

    fn pthread_rwlock_unlock(readers: *mut i32) -> c_int {
        *readers = (*readers - 1).max(0);
        wake_all(readers);
        0
    }

    fn sched_getcpu() -> c_int {
        0
    }
}
