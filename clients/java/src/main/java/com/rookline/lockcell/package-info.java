/**
 * A client of lockcell, a lock and small-file service. Start at {@link com.rookline.lockcell.Client}.
 *
 * <p>All classes are safe for concurrent use, except the builders and {@link com.rookline.lockcell.Transaction}.
 */
package com.rookline.lockcell;
